package admin

import (
	"strings"
	"testing"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
)

func TestArchiveNeedsALocationThatTheNodesCanRead(t *testing.T) {
	m, admin := newModel(t, 1, 3, 0, 3)
	m.view.Height = 1
	service := BackupService{
		Admin: admin, OpenLocation: func(name string) (objectstore.Store, error) { return objectstoretest.New(name), nil },
		ListEntries: func(_ block.Height, _ int, _ bool, done func([]client.ChainRecord, error)) {
			done(make([]client.ChainRecord, 1), nil)
		},
	}
	archive := &pollardv1.SetArchiveRequest{Location: "/archive", Height: 1, ChainHash: block.Hash{}.String()}
	// The directory is on another host, so the node finds it empty.
	history := &pollardv1.SetHistoryRequest{Settings: &pollardv1.HistorySettings{Location: "/archive"}, MinHeight: 1}
	for expected, err := range map[string]error{
		"set-history": getError(service.SetArchive(t.Context(), archive)), "finds height 0": getError(service.SetHistory(t.Context(), history)),
	} {
		if connect.CodeOf(err) != connect.CodeFailedPrecondition || !strings.Contains(err.Error(), expected) || m.view.Config.GetHistory() != nil {
			t.Errorf("got %v and the history %v, expected failed_precondition with %q and none", err, m.view.Config.GetHistory(), expected)
		}
	}
	history.MinHeight = 0
	requireNoError(t, getError(service.SetHistory(t.Context(), history)))
	requireNoError(t, getError(service.SetArchive(t.Context(), archive)))
	if config := m.view.Config; config.GetHistory().GetRequestedHeight() != 1 || config.GetArchivedHeight() != 0 {
		t.Errorf("the configuration is %v, expected a request for height 1, and no archived height before the read-back", config)
	}
}
