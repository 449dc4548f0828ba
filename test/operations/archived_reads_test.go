package operations

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/test/harness"
)

func TestReadOfArchivedHistoryNamesTheArchive(t *testing.T) {
	t.Parallel()
	harness.ForbidFaults(t)
	l, location := &backedUpLedger{Cluster: harness.Start(t, harness.Options{Shards: 2, Accounts: 10, InitialBalance: 1000})}, t.TempDir()
	l.makePayments(t)
	payment := l.transfers[1]
	l.Stop(t)
	l.Reopen(t) // A restart seals the first log segment.
	l.makePayments(t)
	height := l.writeBackup(t, location).Height
	l.makePayments(t)
	l.RunCommand(t, "archive", "--to", location, "--height", fmt.Sprint(height)).RequireSuccess(t)
	harness.WaitUntil(t, func() error {
		segments, err := filepath.Glob(filepath.Join(l.Directory, "data", "node-*", "shard-*", "00000001.log"))
		if len(segments) > 0 {
			return fmt.Errorf("the archived segments %v still exist", segments)
		}
		return err
	})

	expected := fmt.Sprintf("moved to the archive at %s: the archived height is %d,", location, height)
	for method, request := range map[string]string{
		"ListEntries":         `{"account": 1}`,
		"ListRawBlocks":       `{"fromHeight": 1}`,
		"GetTransferEvidence": fmt.Sprintf(`{"from": %d, "id": "%s"}`, payment.From, payment.ID),
	} {
		for _, endpoint := range l.ClientConfig.Endpoints {
			if _, body := harness.PostJSON(t, endpoint, l.ClientConfig.Token, method, request); !strings.Contains(body, "out_of_range") || !strings.Contains(body, expected) {
				t.Errorf("%s %s gives %s, expected out_of_range with %q", method, request, body, expected)
			}
		}
	}
	for _, arguments := range []string{"statement 1", "watch --from-height 1 --count 1", fmt.Sprintf("evidence transfer --from %d --id %s", payment.From, payment.ID)} {
		l.RunCommand(t, strings.Fields(arguments)...).RequireFailure(t, expected)
	}

	page, err := l.NewClient(t).ListEntries(t.Context(), &pollardv1.ListEntriesRequest{Account: 1, FromHeight: height + 1})
	if entries := page.GetEntries(); err != nil || len(entries) != 1 || entries[0].GetBalance() != 1000-3*payment.Amount {
		t.Errorf("the statement above the archived height is %v with error %v, expected the third payment", entries, err)
	}
	descending := &pollardv1.ListEntriesRequest{Account: 1, Descending: true}
	page, err = l.NewClient(t).ListEntries(t.Context(), descending)
	if entries := page.GetEntries(); err != nil || len(entries) == 0 || entries[0].GetBalance() != 1000-3*payment.Amount {
		t.Fatalf("the descending statement is %v with error %v, expected the third payment first", entries, err)
	}
	descending.PageToken = page.GetNextPageToken()
	if _, err := l.NewClient(t).ListEntries(t.Context(), descending); !strings.Contains(fmt.Sprint(err), expected) {
		t.Errorf("the descending statement's next page has error %v, expected %q", err, expected)
	}
	l.RunCommand(t, "evidence", "balance", "1").RequireSuccess(t)
}
