package main

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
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

// A script that goes on after the refusal must not get funded test accounts instead of the restored ledger.
func TestUpCreatesNoLedgerAfterARefusedRestore(t *testing.T) {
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
	if options.Directories, err = prepareDirectories(directory, nil, options.Warn); err != nil {
		t.Fatal(err)
	}
	runRestore := func() error {
		return datadir.RunLocked(directory, func() error { return restoreCluster(command, directory, options) })
	}
	if err := runRestore(); !strings.Contains(fmt.Sprint(err), "--replaces-generation") {
		t.Fatalf("the restore returns %v, expected a refusal that names --replaces-generation", err)
	}
	if _, err := up.openOrCreateCluster(); !strings.Contains(fmt.Sprint(err), "repeat 'pollard restore'") {
		t.Fatalf("up returns %v, expected a refusal that names the restore", err)
	}

	options.IsReadOnly = true
	if err := runRestore(); err != nil {
		t.Fatal(err)
	}
	if _, err := up.openOrCreateCluster(); err != nil {
		t.Errorf("after a successful restore, up returns %v", err)
	}
	_, err = prepareDirectories(directory, nil, options.Warn)
	if err := errors.Join(err, config.CheckNoUnfinishedRestore(directory)); err != nil {
		t.Errorf("the directory of a cluster has the error %v, expected no mark", err)
	}
}

func TestRestoreWithAnUnusableSourceMarksOnlyADirectoryOutsideIt(t *testing.T) {
	source := t.TempDir()
	for directory, isMarked := range map[string]bool{filepath.Join(t.TempDir(), "new"): true, filepath.Join(source, "new"): false} {
		if _, err := prepareDirectories(directory, []string{source, ""}, func(string) {}); err == nil {
			t.Fatal("the sources were opened, expected an error")
		}
		if err := config.CheckNoUnfinishedRestore(directory); (err != nil) != isMarked {
			t.Errorf("%s has the error %v, but isMarked is %t", directory, err, isMarked)
		}
	}
}
