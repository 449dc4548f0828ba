package operations

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/pollard-pay/pollard/test/harness"
)

func TestArchivedHistoryStaysReadable(t *testing.T) {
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
	read := func(arguments string) string { // A cursor follows the chain's height.
		return regexp.MustCompile(` cursor="[^"]*"`).ReplaceAllString(l.RunCommand(t, strings.Fields(arguments)...).RequireSuccess(t), "")
	}
	expected := map[string]string{}
	for _, arguments := range []string{"statement 1", "watch --from-height 1 --count 12", fmt.Sprintf("evidence transfer --from %d --id %s", payment.From, payment.ID)} {
		expected[arguments] = read(arguments)
	}

	// A token that may not choose the history location deletes nothing.
	backupConfig, configPath := l.ClientConfig, filepath.Join(t.TempDir(), "client.json")
	backupConfig.Token = strings.TrimSpace(l.RunCommand(t, "token", "create", "backups", "--scopes", "backup").RequireSuccess(t))
	encoded, err := json.Marshal(backupConfig)
	harness.RequireNoError(t, errors.Join(err, os.WriteFile(configPath, encoded, 0o600)))
	archiveAll := []string{"archive", "--to", location, "--older-than", "0s", "--client-config", configPath}
	harness.RunCommand(t, archiveAll...).RequireFailure(t, "nothing was deleted")
	l.RunCommand(t, "archive", "--to", location, "--height", fmt.Sprint(height)).RequireSuccess(t)
	harness.WaitUntil(t, func() error {
		segments, err := filepath.Glob(filepath.Join(l.Directory, "data", "node-*", "shard-*", "00000001.log"))
		if len(segments) > 0 {
			return fmt.Errorf("the archived segments %v still exist", segments)
		}
		return err
	})
	for arguments, output := range expected {
		if actual := read(arguments); actual != output {
			t.Errorf("after the archive, %q prints\n%s\nexpected\n%s", arguments, actual, output)
		}
	}
	harness.RunCommand(t, archiveAll...).RequireSuccess(t)
	l.RunCommand(t, "archive", "--to", t.TempDir(), "--older-than", "0s").RequireFailure(t, "the only possible archive")
}
