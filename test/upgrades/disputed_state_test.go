package upgrades

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/storage"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/test/harness"
)

// raiseCheckpointConfigVersion gives a stopped orderer the state of a release that applied a change which the others refused.
func raiseCheckpointConfigVersion(t *testing.T, c *harness.Cluster, orderer *harness.Process) {
	data, err := storage.Open(storage.Options{FS: vfs.Default, Directory: orderer.DataDirectory, ChainID: chain.ComputeChainID(c.Genesis), Name: orderer.Name})
	harness.RequireNoError(t, err)
	content, err := data.Log.Load()
	harness.RequireNoError(t, err)
	state, err := chain.DecodeState(content.Checkpoint.GetState())
	harness.RequireNoError(t, err)
	state.Config.Version++
	content.Checkpoint.State = state.Encode()
	harness.RequireNoError(t, errors.Join(data.Log.WriteCheckpoint(content.Checkpoint), data.Close()))
}

// The test follows "Diverged orderers" in docs/runbook.md.
func TestOperatorChoosesTheStateOfTwoOrderers(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Accounts: 10, Shards: 1, Provers: 1})
	c.Stop(t)
	wrong := c.ListProcesses(wire.RoleOrderer)[:3]
	for _, orderer := range wrong {
		raiseCheckpointConfigVersion(t, c, orderer)
	}
	for _, process := range c.Processes {
		process.Start(t)
	}
	const choice = "waits for: the operator to choose between its state, with height 0, config version "
	waitForProblems(t, c, "(?s).*orderer-1 "+choice+"2 [^\n]* that of orderer-4, orderer-5:.*orderer-5 "+choice+"1 [^\n]* that of orderer-1, orderer-2, orderer-3:.*")

	for _, orderer := range wrong[:2] {
		orderer.Terminate(t)
		orderer.EraseData(t)
	}
	for _, orderer := range wrong[:2] {
		orderer.Start(t)
	}
	waitForProblems(t, c, "")
	pay(t, c)
	requirePayments(t, c, 1)
	if status, err := c.NewClient(t).GetStatus(t.Context()); err != nil || status.GetConfigVersion() != 1 {
		t.Errorf("the config version is %d with error %v, expected 1", status.GetConfigVersion(), err)
	}
}
