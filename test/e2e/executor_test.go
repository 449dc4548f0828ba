package e2e

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/cluster/config"
	"github.com/pollard-pay/pollard/internal/cluster/daemon"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	orderingclient "github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/transport"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/prover/dispatcher"
	"github.com/pollard-pay/pollard/test/harness"
)

// executor takes the identity of a stopped node and leads every shard, against real provers and orderers.
type executor struct {
	t          *testing.T
	chain      *orderingclient.Client
	dispatcher *dispatcher.Dispatcher
	results    chan dispatcher.Result
	// states holds each shard's final state.
	states    []*state.State
	debtLimit uint64
}

func openTransport(t *testing.T, process *config.Process) *transport.Transport {
	credentials, err := process.LoadCredentials()
	harness.RequireNoError(t, err)
	network, err := daemon.OpenTransport(process, credentials, nil, nil)
	harness.RequireNoError(t, err)
	t.Cleanup(network.Close)
	return network
}

func startExecutor(t *testing.T, process *config.Process) *executor {
	e, runtime, network := &executor{t: t, results: make(chan dispatcher.Result, 16)}, eventloop.NewProcess(t.Context()), openTransport(t, process)
	var err error
	e.chain, err = orderingclient.New(orderingclient.Options{
		Name: process.Name, Incarnation: 1, Loop: runtime.NewLoop("follower"), Network: network, FS: vfs.NewMem(), Directory: "/data",
		Genesis: process.Genesis, OnUpdate: func(orderingclient.Update) {},
	})
	harness.RequireNoError(t, err)
	e.dispatcher = dispatcher.New(dispatcher.Options{
		Name: process.Name, Loop: runtime.NewLoop("dispatcher"), Network: network, OnResult: func(result dispatcher.Result) { e.results <- result },
	})
	e.dispatcher.SetConfig(process.Genesis.GetConfig())
	network.Serve(func(from wire.Peer, message proto.Message) bool {
		return e.chain.HandleMessage(from, message) || e.dispatcher.HandleMessage(from, message)
	})
	e.chain.Start()
	var supply uint64
	for shard := range process.Genesis.GetShardCount() {
		state, err := process.LoadGenesisState(block.ShardID(shard))
		harness.RequireNoError(t, err)
		e.states, supply = append(e.states, state), supply+state.TotalMoney()
		harness.WaitUntil(t, func() error {
			view := e.chain.View()
			if view == nil {
				return errors.New("the follower has no view")
			}
			claim := &wire.EpochClaim{Shard: shard, PreviousEpoch: uint64(view.Shards[shard].Epoch), Leader: process.Name, Incarnation: 1}
			return e.proposeCommand(&wire.Command{Command: &wire.Command_EpochClaim{EpochClaim: claim}})
		})
	}
	e.debtLimit = block.ComputeDebtLimit(supply, len(e.states))
	return e
}

// proposeCommand returns the orderers' verdict, once the executor's view includes the command's effect.
func (e *executor) proposeCommand(command *wire.Command) (verdict error) {
	results := make(chan error, 1)
	harness.WaitUntil(e.t, func() error {
		e.chain.Propose(command, func(err error) { results <- err })
		verdict = harness.ReceiveValue(e.t, results)
		if errors.Is(verdict, orderingclient.ErrUnavailable) {
			return verdict
		}
		e.chain.ReadIndex(func(_ block.Height, err error) { results <- err })
		return harness.ReceiveValue(e.t, results)
	})
	return verdict
}

func (e *executor) proposeBlock(sealed *state.SealedBlock, proof []byte) error {
	run := block.Run{Blocks: []block.RunBlock{{Header: sealed.Header, Outbox: sealed.Outbox}}, Proof: proof}
	return e.proposeCommand(&wire.Command{Command: &wire.Command_Run{Run: run.Encode()}})
}

// buildBlock seals the successor of the shard's tip, executed on state.
func (e *executor) buildBlock(shardState *state.State, segments []block.InboxSegment, operations ...block.Operation) *state.SealedBlock {
	view := e.chain.View()
	tip := view.Shards[shardState.Shard()]
	builder := state.NewBuilder(shardState.Clone(), view.ChainID, tip.Epoch, tip.Number, tip.Hash)
	builder.Configure(state.Settings{Format: chain.GetBlockFormat(view.Config), DebtLimit: e.debtLimit, Rules: chain.GetLimitRules(view.Config)})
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

func (e *executor) requestProof(sealed *state.SealedBlock) dispatcher.Result {
	e.dispatcher.CancelShard(sealed.Header.Shard)
	e.dispatcher.Enqueue(new(*sealed), time.Now())
	return harness.ReceiveValue(e.t, e.results)
}

// finalizeBlock has an honest block proven and ordered, and returns its height.
func (e *executor) finalizeBlock(sealed *state.SealedBlock) block.Height {
	e.t.Helper()
	result := e.requestProof(sealed)
	harness.RequireNoError(e.t, errors.Join(result.Refusal, e.proposeBlock(sealed, result.Proof), e.states[sealed.Header.Shard].ApplyBody(sealed.Body, nil)))
	tip := e.chain.View().Shards[sealed.Header.Shard]
	if tip.Hash != sealed.Header.Hash() {
		e.t.Fatalf("the tip is %+v, expected the honest block", tip)
	}
	return tip.Height
}
