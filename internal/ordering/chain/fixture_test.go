package chain

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/proof"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	testShardCount = 3
	testIterations = 8
)

var (
	testVerifier    = proof.NewVerifier()
	registeredKey   = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize))
	revokedKey      = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{2}, ed25519.SeedSize))
	unregisteredKey = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{3}, ed25519.SeedSize))
)

func getPublicKey(key ed25519.PrivateKey) []byte { return key.Public().(ed25519.PublicKey) }

func proveBlocks(key ed25519.PrivateKey, iterations uint64, blocks ...block.RunBlock) []byte {
	hashes := make([]block.Hash, len(blocks))
	for index := range blocks {
		hashes[index] = blocks[index].Header.Hash()
	}
	return proof.Prove(key, hashes, iterations)
}

func newTestGenesis() *wire.Genesis {
	config := &wire.Config{Version: 1, ActiveVersion: version.Max, ProofIterations: testIterations, MaxBlocksPerProof: 3}
	for index, zone := range []string{"a", "b", "c", "a", "b"} {
		config.Orderers = append(config.Orderers, &wire.OrdererConfig{Name: fmt.Sprint("orderer-", index+1), Zone: zone})
		config.Nodes = append(config.Nodes, &wire.NodeConfig{Name: fmt.Sprint("node-", index+1), Zone: zone})
	}
	config.Provers = []*wire.ProverConfig{
		{Name: "prover-1", PublicKey: getPublicKey(registeredKey)},
		{Name: "prover-2", PublicKey: getPublicKey(revokedKey), Revoked: true},
	}
	genesis := &wire.Genesis{FormatVersion: FormatVersion, CreatedAt: 100, ShardCount: testShardCount, Supply: 3000, Config: config}
	for shard := range byte(testShardCount) {
		config.Placements = append(config.Placements, &wire.Placement{Replicas: []string{"node-1", "node-2", "node-3"}})
		genesis.Shards = append(genesis.Shards,
			&wire.GenesisShard{AccountCount: 10, TotalMoney: 1000, StateRoot: bytes.Repeat([]byte{shard + 1}, 32)})
	}
	return genesis
}

// testChain is an orderer's state and a follower's view, which receives the pruned, encoded events.
type testChain struct {
	t        testing.TB
	state    *State
	follower *View
}

// newTestChain returns a chain in which node-1 leads every shard, and shard 1 has three segments in its
// inbox: credits of 1 and 2, a credit of 4, and a credit of 4.
func newTestChain(t testing.TB) *testChain {
	genesis := newTestGenesis()
	if err := ValidateGenesis(genesis); err != nil {
		t.Fatal(err)
	}
	chain := &testChain{t: t, state: NewState(genesis), follower: NewView(genesis)}
	for shard := range uint32(testShardCount) {
		chain.expectEvents(newClaim(shard, 0, "node-1", 1), 1)
	}
	for _, amounts := range [][]uint64{{1, 2}, {4}, {4}} {
		chain.expectEvents(newRun(chain.buildBlock(0, nil, amounts...)), 1)
	}
	return chain
}

func (c *testChain) applyCommand(command *wire.Command) ([]Event, error) {
	prepared, err := Prepare(command, testVerifier)
	if err != nil {
		return nil, err
	}
	// The clock runs backwards, so that Apply has to keep the timestamps monotonic.
	return c.state.Apply(prepared, 1000-block.Timestamp(c.state.Height))
}

func (c *testChain) expectEvents(command *wire.Command, expectedCount int) []Event {
	c.t.Helper()
	events, err := c.applyCommand(command)
	if err != nil || len(events) != expectedCount {
		c.t.Fatalf("got %d events and error %v, expected %d events", len(events), err, expectedCount)
	}
	for _, event := range events {
		decoded, err := DecodeEvent(event.Encode(func(block.ShardID) bool { return false }))
		if err = errors.Join(err, c.follower.ApplyEvent(decoded)); err != nil {
			c.t.Fatal(err)
		}
	}
	if !bytes.Equal(appendAssets(appendView(nil, c.follower), c.follower), appendAssets(appendView(nil, &c.state.View), &c.state.View)) {
		c.t.Fatalf("follower has view %+v, expected %+v", c.follower, c.state.View)
	}
	// Every test continues on a restored state, so that a field missing from the encoding shows.
	if c.state, err = DecodeState(c.state.Encode()); err != nil {
		c.t.Fatal(err)
	}
	return events
}

func (c *testChain) expectRefusal(name string, command *wire.Command, expected ...error) {
	c.t.Helper()
	before := c.state.Encode()
	events, err := c.applyCommand(command)
	if len(events) != 0 || !bytes.Equal(before, c.state.Encode()) {
		c.t.Fatalf("%s: the command changed the state, with error %v", name, err)
	}
	for _, target := range expected {
		if errors.Is(err, target) {
			return
		}
	}
	c.t.Errorf("%s: got error %v, expected one of %v", name, err, expected)
}

func (c *testChain) getInbox(shard block.ShardID) []block.InboxSegment {
	snapshot, err := DecodeSnapshot(c.state.Encode())
	if err != nil {
		c.t.Fatal(err)
	}
	return snapshot.Inboxes[shard]
}

func (c *testChain) buildBlock(shard block.ShardID, consumed []block.InboxSegment, amounts ...uint64) block.RunBlock {
	return c.buildSuccessor(shard, c.state.Shards[shard], consumed, amounts...)
}

// buildBlocks returns consecutive blocks of shard 0 that each send one credit.
func (c *testChain) buildBlocks(count, weight int) []block.RunBlock {
	blocks, status := make([]block.RunBlock, count), c.state.Shards[0]
	for index := range blocks {
		blocks[index] = c.buildSuccessor(0, status, nil, 1)
		header := &blocks[index].Header
		header.Weight = weight
		status.setTip(header, header.Hash())
	}
	return blocks
}

// buildSuccessor returns a block that consumes the segments and sends the amounts to the next shard.
func (c *testChain) buildSuccessor(shard block.ShardID, tip ShardStatus, consumed []block.InboxSegment, amounts ...uint64) block.RunBlock {
	header := block.Header{
		ChainID: c.state.ChainID, Shard: shard, Epoch: tip.Epoch, Number: tip.Number + 1, ParentHash: tip.Hash,
		OldRoot: tip.Root, NewRoot: block.HashBody(tip.Root[:]), AccountCount: tip.AccountCount,
		TotalMoney: tip.TotalMoney, InboxCursor: tip.InboxCursor, InboxHash: tip.InboxHash, Weight: 10,
	}
	for _, segment := range consumed {
		header.InboxHash = block.ExtendInboxHash(header.InboxHash, segment.Height, block.HashCredits(segment.Credits))
		for _, credit := range segment.Credits {
			header.InboxCursor++
			header.TotalMoney += credit.Amount
		}
	}
	destination := (shard + 1) % testShardCount
	var credits []block.Credit
	for _, amount := range amounts {
		credits = append(credits, block.Credit{
			From: block.NewAccountID(shard, 0, testShardCount), To: block.NewAccountID(destination, 9, testShardCount), Amount: amount,
		})
		header.TotalMoney -= amount
	}
	var outbox block.Outbox
	if credits != nil {
		outbox = block.Outbox{block.NewSegment(destination, credits)}
	}
	header.OutboxRoot = outbox.ComputeRoot()
	return block.RunBlock{Header: header, Outbox: outbox}
}

func newRun(blocks ...block.RunBlock) *wire.Command {
	return newRunWithProof(proveBlocks(registeredKey, testIterations, blocks...), blocks...)
}

func newRunWithProof(encodedProof []byte, blocks ...block.RunBlock) *wire.Command {
	return &wire.Command{Command: &wire.Command_Run{Run: (&block.Run{Blocks: blocks, Proof: encodedProof}).Encode()}}
}

func newClaim(shard uint32, previousEpoch uint64, leader string, incarnation uint64) *wire.Command {
	claim := &wire.EpochClaim{Shard: shard, PreviousEpoch: previousEpoch, Leader: leader, Incarnation: incarnation}
	return &wire.Command{Command: &wire.Command_EpochClaim{EpochClaim: claim}}
}
