package main

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/pollard-pay/pollard/internal/cluster/config"
	"github.com/pollard-pay/pollard/internal/cluster/datadir"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/history/locationtest"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/proof"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
	"github.com/pollard-pay/pollard/internal/tools/restore"
	"github.com/pollard-pay/pollard/test/knownbug"
)

func writeUnsealedBackup(t *testing.T) *location.Head {
	chain := locationtest.NewChain(t, 1, 3)
	head, err := location.OpenOrEmpty(t.Context(), objectstoretest.New("memory"))
	if err != nil {
		t.Fatal(err)
	}
	writer, err := location.CreateWriter(t.Context(), head, chain.GetOrigin())
	if err != nil {
		t.Fatal(err)
	}
	writer.Next.Settings.ProofIterations = 1
	if err := errors.Join(writer.AppendBlocks(t.Context(), chain.Raw), writer.Commit(t.Context())); err != nil {
		t.Fatal(err)
	}
	return writer.Head()
}

// A script that goes on after the refusal gets funded test accounts in the place of the restored ledger.
func TestKnownBugUpCreatesNoLedgerAfterARefusedRestore(t *testing.T) {
	directory, command := t.TempDir(), new(cobra.Command)
	command.SetContext(t.Context())
	command.SetOut(io.Discard)
	up := newUpFlags(addChainFlags(command))
	up.directory, up.proofTime, up.local.NodeCount, up.local.BasePort = directory, proof.MinProofTime, config.DefaultReplicaCount, config.DefaultBasePort
	up.accounts = 10
	topology, err := config.NewLocalTopology(up.local)
	if err != nil {
		t.Fatal(err)
	}
	options := restore.Options{
		Head: writeUnsealedBackup(t), HeightRule: restore.NewestHeight, Topology: topology,
		Progress: func(string, block.Height, block.Height) {}, Warn: func(string) {},
	}
	err = datadir.RunLocked(directory, func() error { return restoreCluster(command, directory, options) })
	if !strings.Contains(fmt.Sprint(err), "--replaces-generation") {
		t.Fatalf("the restore returns %v, expected a refusal that names --replaces-generation", err)
	}

	if _, err = up.openOrCreateCluster(); err == nil {
		err = errors.New("up has created a new ledger, expected a refusal that names the restore")
	} else if strings.Contains(strings.ReplaceAll(err.Error(), directory, ""), "restore") {
		err = nil
	}
	knownbug.ExpectFailure(t, "up has created a new ledger", err)
}
