package e2e

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/cluster"
	"github.com/pollard-pay/pollard/internal/daemon"
	"github.com/pollard-pay/pollard/internal/eventloop"
	"github.com/pollard-pay/pollard/internal/follower"
	"github.com/pollard-pay/pollard/internal/ledger"
	"github.com/pollard-pay/pollard/internal/prover"
	"github.com/pollard-pay/pollard/internal/transport"
	"github.com/pollard-pay/pollard/internal/wire"
	"github.com/pollard-pay/pollard/test/harness"
)

// executor takes the identity of a stopped node and leads every shard, against real provers and orderers.
type executor struct {
	t          *testing.T
	chain      *follower.Follower
	dispatcher *prover.Dispatcher
	results    chan prover.Result
	// states holds each shard's final state.
	states []*ledger.State
}

func openTransport(t *testing.T, process *cluster.Process) *transport.Transport {
	credentials, err := process.LoadCredentials()
	harness.RequireNoError(t, err)
	network, err := daemon.OpenTransport(process, credentials, nil, nil)
	harness.RequireNoError(t, err)
	t.Cleanup(network.Close)
	return network
}

func startExecutor(t *testing.T, process *cluster.Process) *executor {
	e, runtime, network := &executor{t: t, results: make(chan prover.Result, 16)}, eventloop.NewProcess(t.Context()), openTransport(t, process)
	var err error
	e.chain, err = follower.New(follower.Options{
		Name: process.Name, Incarnation: 1, Loop: runtime.NewLoop("follower"), Network: network, FS: vfs.NewMem(), Directory: "/data",
		Genesis: process.Genesis, OnUpdate: func(follower.Update) {},
	})
	harness.RequireNoError(t, err)
	e.dispatcher = prover.NewDispatcher(prover.DispatcherOptions{
		Name: process.Name, Loop: runtime.NewLoop("dispatcher"), Network: network, OnResult: func(result prover.Result) { e.results <- result },
	})
	e.dispatcher.SetConfig(process.Genesis.GetConfig())
	network.Serve(func(from wire.Peer, message proto.Message) bool {
		return e.chain.HandleMessage(from, message) || e.dispatcher.HandleMessage(from, message)
	})
	e.chain.Start()
	for shard := range process.Genesis.GetShardCount() {
		state, err := process.LoadGenesisState(block.ShardID(shard))
		harness.RequireNoError(t, err)
		e.states = append(e.states, state)
		harness.WaitUntil(t, func() error {
			view := e.chain.View()
			if view == nil {
				return errors.New("the follower has no view")
			}
			claim := &wire.EpochClaim{Shard: shard, PreviousEpoch: uint64(view.Shards[shard].Epoch), Leader: process.Name, Incarnation: 1}
			return e.proposeCommand(&wire.Command{Command: &wire.Command_EpochClaim{EpochClaim: claim}})
		})
	}
	return e
}

// proposeCommand returns the orderers' verdict, once the executor's view includes the command's effect.
func (e *executor) proposeCommand(command *wire.Command) (verdict error) {
	results := make(chan error, 1)
	harness.WaitUntil(e.t, func() error {
		e.chain.Propose(command, func(err error) { results <- err })
		if verdict = harness.ReceiveValue(e.t, results); errors.Is(verdict, follower.ErrUnavailable) {
			return verdict
		}
		e.chain.ReadIndex(func(_ block.Height, err error) { results <- err })
		return harness.ReceiveValue(e.t, results)
	})
	return verdict
}

func (e *executor) proposeBlock(sealed *ledger.SealedBlock, proof []byte) error {
	run := block.Run{Blocks: []block.RunBlock{{Header: sealed.Header, Outbox: sealed.Outbox}}, Proof: proof}
	return e.proposeCommand(&wire.Command{Command: &wire.Command_Run{Run: run.Encode()}})
}

// buildBlock seals the successor of the shard's tip, executed on state.
func (e *executor) buildBlock(state *ledger.State, segments []block.InboxSegment, operations ...block.Operation) *ledger.SealedBlock {
	view := e.chain.View()
	tip := view.Shards[state.Shard()]
	builder := ledger.NewBuilder(state.Clone(), view.ChainID, tip.Epoch, tip.Number, tip.Hash)
	builder.OpenBlock(e.chain.LedgerTime())
	for _, segment := range segments {
		builder.ConsumeSegment(segment)
	}
	for _, operation := range operations {
		operation.ID = block.OperationID(client.NewID())
		builder.Execute(&operation)
	}
	return builder.Seal()
}

func (e *executor) requestProof(sealed *ledger.SealedBlock) prover.Result {
	e.dispatcher.CancelShard(sealed.Header.Shard)
	e.dispatcher.Enqueue(new(*sealed), time.Now())
	return harness.ReceiveValue(e.t, e.results)
}

// finalizeBlock has an honest block proven and ordered, and returns its height.
func (e *executor) finalizeBlock(sealed *ledger.SealedBlock) block.Height {
	e.t.Helper()
	result := e.requestProof(sealed)
	harness.RequireNoError(e.t, errors.Join(result.Refusal, e.proposeBlock(sealed, result.Proof), e.states[sealed.Header.Shard].ApplyBody(sealed.Body, nil)))
	tip := e.chain.View().Shards[sealed.Header.Shard]
	if tip.Hash != sealed.Header.Hash() {
		e.t.Fatalf("the tip is %+v, expected the honest block", tip)
	}
	return tip.Height
}
