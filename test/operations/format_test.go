package operations

import (
	"archive/zip"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/cluster/config"
	"github.com/pollard-pay/pollard/internal/cluster/pki"
	"github.com/pollard-pay/pollard/test/harness"
)

// fixturePayments are the arguments of the operations in each format-*.zip. Repeating them must change nothing.
var fixturePayments = [][]string{
	{"transfer", "--id=0194f0a2-7c1e-7d3a-9b55-000000000001", "--from=1", "--to=2", "--amount=250", "--reference=order 17"},
	{"split", "--id=0194f0a2-7c1e-7d3a-9b55-000000000002", "--from=2", "--credit=3=90", "--credit=4=10"},
	{"refund", "--id=0194f0a2-7c1e-7d3a-9b55-000000000003", "--from=2", "--to=1", "--amount=50", "--payment=0194f0a2-7c1e-7d3a-9b55-000000000001"},
	{"hold", "--id=0194f0a2-7c1e-7d3a-9b55-000000000004", "--from=3", "--to=4", "--amount=500"},
}

func TestEveryReleasedFormatOpens(t *testing.T) {
	t.Parallel()
	harness.ForbidFaults(t)
	paths, err := filepath.Glob(filepath.Join("testdata", "format-*.zip"))
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d fixtures, with error %v", len(paths), err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			directory := extractFixture(t, path)
			harness.RunCommand(t, "restore", "--from", filepath.Join(directory, "backup"), "--data-dir", t.TempDir(), "--base-port=0", "--replaces-generation=0").RequireSuccess(t)
			cluster := harness.Open(t, directory)
			ledger := cluster.NewClient(t)
			expected := map[uint64]uint64{1: 800, 2: 1100, 3: 1090, 4: 1010}
			harness.RequireBalances(t, ledger, expected)
			for _, arguments := range fixturePayments {
				cluster.RunCommand(t, arguments...).RequireSuccess(t)
			}
			harness.RequireBalances(t, ledger, expected)
			cluster.RunCommand(t, "capture", "--from=3", "--hold=0194f0a2-7c1e-7d3a-9b55-000000000004").RequireSuccess(t)
			harness.RequireFinal(t, ledger, client.Transfer{From: 4, To: 1, Amount: 1510})
			cluster.RunCommand(t, "audit").RequireSuccess(t)
		})
	}
}

// extractFixture adds a new certificate authority, since a stored one would expire.
func extractFixture(t *testing.T, path string) string {
	archive, err := zip.OpenReader(path)
	harness.RequireNoError(t, err)
	directory := t.TempDir()
	authority, err := pki.GenerateAuthority()
	harness.RequireNoError(t, errors.Join(err, os.CopyFS(directory, archive), archive.Close(),
		os.WriteFile(filepath.Join(directory, "authority", "current.pem"), authority, 0o600)))
	reserveFixturePorts(t, directory)
	return directory
}

// fixtureReservations keeps the sockets of reserveFixturePorts open.
var fixtureReservations sync.Map

// reserveFixturePorts keeps config.FindFreePorts from returning the ports that the fixture's backups record. A restore
// refuses while a copy of the fixture, which another test may run, answers there.
func reserveFixturePorts(t *testing.T, directory string) {
	var manifest config.Manifest
	content, err := os.ReadFile(filepath.Join(directory, "cluster.json"))
	harness.RequireNoError(t, errors.Join(err, json.Unmarshal(content, &manifest)))
	if socket, err := net.ListenPacket("udp", fmt.Sprint("127.0.0.1:", manifest.BasePort)); err == nil {
		fixtureReservations.Store(manifest.BasePort, socket)
	}
}
