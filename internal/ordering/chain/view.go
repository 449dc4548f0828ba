// Package chain has the rules of the ordering chain: which headers, epoch claims and
// configuration changes are valid, and the state that they produce. It is pure and deterministic, so
// all orderers reach the same state from the same log.
package chain

import (
	"errors"
	"fmt"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// Every refusal of a command wraps one of these.
var (
	// ErrInvalid means that the command breaks a rule, and a retry cannot help.
	ErrInvalid = errors.New("invalid command")
	// ErrInvalidProof means that the same blocks may be accepted with another proof.
	ErrInvalidProof = errors.New("invalid proof")
	// ErrConflict means that the command does not fit the current state: its epoch or version is stale,
	// or its blocks do not extend the shard's tip.
	ErrConflict = errors.New("conflict with the chain")
)

// ShardStatus is what the chain records about one shard.
type ShardStatus struct {
	Epoch       block.Epoch
	Leader      string // empty in epoch 0
	Incarnation uint64
	// Adopted lists the blocks of earlier epochs that follow the tip, in order. The epoch's own blocks extend the
	// last one. Views share the slice, so its elements are never modified.
	Adopted []BlockID

	// The next fields describe the shard's tip, its newest ordered block.
	Number       block.Number
	Hash         block.Hash
	Root         block.Hash
	Height       block.Height
	AccountCount uint64
	TotalMoney   uint64
	TotalDebt    uint64
	InboxHash    block.Hash
	InboxCursor  uint64
	// AccountCount, TotalMoney and TotalDebt describe block.GenesisAsset, and assets the others.
	assets block.ShardAssets
	closed closedAccounts

	// InboxEnd is the number of credits ever ordered for the shard. Invariant: InboxCursor <= InboxEnd.
	InboxEnd uint64
}

// View is the chain's state without the inboxes. Every node tracks one.
type View struct {
	ChainID   block.Hash
	Height    block.Height
	Timestamp block.Timestamp
	ChainHash block.Hash
	// Config and Clock are replaced and never modified, so views share them. Clock is the newest record, or nil.
	Config *wire.Config
	Clock  *wire.ClockRecord
	Shards []ShardStatus
}

// OrderedBlock is a block's chain entry and its outbox, whose segments may be pruned.
type OrderedBlock struct {
	Entry  block.Entry
	Outbox block.Outbox
}

// Event is one immutable change of the chain. Exactly one field is set. Only a block has a height.
type Event struct {
	Block *OrderedBlock
	// Epoch is a granted claim. The shard's new epoch is PreviousEpoch + 1.
	Epoch  *wire.EpochClaim
	Config *wire.Config
	Clock  *wire.ClockRecord
}

// Clone returns a copy that later events on v do not change.
func (v *View) Clone() *View {
	clone := *v
	clone.Shards = slices.Clone(v.Shards)
	return &clone
}

// HasAccount reports whether the account's creation is ordered. It is false for a system account.
func (v *View) HasAccount(id block.AccountID) bool {
	index, status := id.Index(len(v.Shards)), &v.Shards[id.Shard(len(v.Shards))]
	return (index < status.AccountCount || status.assets.HasIndex(index)) && v.IsValidAccountID(id)
}

// ApplyEvent advances the view. An error means that the event is not the view's successor on the same
// chain; the view is then unchanged.
func (v *View) ApplyEvent(event Event) error {
	switch {
	case event.Block != nil:
		hash := event.Block.Entry.Header.Hash()
		if err := v.checkOrderedBlock(event.Block, hash); err != nil {
			return fmt.Errorf("block at height %d: %w", event.Block.Entry.Height, err)
		}
		v.recordBlock(event.Block, hash)
		return nil
	case event.Epoch != nil:
		return v.grantEpoch(event.Epoch)
	case event.Config != nil:
		if version := event.Config.GetVersion(); version != v.Config.GetVersion()+1 {
			return fmt.Errorf("%w: config version is %d, expected %d", ErrConflict, version, v.Config.GetVersion()+1)
		}
		v.setConfig(event.Config)
		return nil
	case event.Clock != nil:
		v.Clock = event.Clock
		return nil
	default:
		return fmt.Errorf("%w: event is empty", ErrInvalid)
	}
}

func (v *View) getShard(shard block.ShardID) (*ShardStatus, error) {
	if int(shard) >= len(v.Shards) {
		return nil, fmt.Errorf("%w: shard %d does not exist: the chain has %d shards", ErrInvalid, shard, len(v.Shards))
	}
	return &v.Shards[shard], nil
}

func (v *View) checkOrderedBlock(ordered *OrderedBlock, hash block.Hash) error {
	entry := &ordered.Entry
	if entry.Height != v.Height+1 {
		return fmt.Errorf("%w: expected height %d", ErrConflict, v.Height+1)
	}
	if expected := block.ExtendChainHash(v.ChainHash, entry.Height, entry.Timestamp, hash); entry.ChainHash != expected {
		return fmt.Errorf("%w: chain hash is %s, expected %s", ErrConflict, entry.ChainHash, expected)
	}
	status, err := v.getShard(entry.Header.Shard)
	if err != nil {
		return err
	}
	for index := range ordered.Outbox {
		if _, err := v.getShard(ordered.Outbox[index].Destination); err != nil {
			return err
		}
	}
	return errors.Join(status.checkSuccessor(&entry.Header), checkOutboxRoot(&entry.Header, ordered.Outbox))
}

func (v *View) recordBlock(ordered *OrderedBlock, hash block.Hash) {
	entry := &ordered.Entry
	v.Height, v.Timestamp, v.ChainHash = entry.Height, entry.Timestamp, entry.ChainHash
	status := &v.Shards[entry.Header.Shard]
	status.setTip(&entry.Header, hash)
	status.Height, status.closed = entry.Height, status.closed.addClosures(entry.Header.Closures)
	for index := range ordered.Outbox {
		segment := &ordered.Outbox[index]
		v.Shards[segment.Destination].InboxEnd += uint64(segment.Count)
	}
}

func (v *View) grantEpoch(claim *wire.EpochClaim) error {
	shard := block.ShardID(claim.GetShard())
	status, err := v.getShard(shard)
	if err != nil {
		return err
	}
	if previous := block.Epoch(claim.GetPreviousEpoch()); previous != status.Epoch {
		return fmt.Errorf("%w: previous_epoch is %d, but shard %d is in epoch %d", ErrConflict, previous, shard, status.Epoch)
	}
	if !IsReplica(v.Config, shard, claim.GetLeader()) {
		return fmt.Errorf("%w: leader %q is not a replica of shard %d", ErrConflict, claim.GetLeader(), shard)
	}
	if count := len(claim.GetAdopted().GetBlocks()); count > MaxAdoptedBlocks {
		return fmt.Errorf("%w: the claim adopts %d blocks, above the limit of %d", ErrInvalid, count, MaxAdoptedBlocks)
	}
	status.Adopted = status.SelectAdoptable(claim.GetAdopted())
	status.Epoch, status.Leader, status.Incarnation = status.Epoch+1, claim.GetLeader(), claim.GetIncarnation()
	return nil
}

// checkSuccessor checks that the header extends the shard's tip and is not excluded.
func (s *ShardStatus) checkSuccessor(header *block.Header) error {
	if err := s.checkEpoch(header); err != nil {
		return err
	}
	switch {
	case header.Number != s.Number+1:
		return fmt.Errorf("%w: number is %d, expected %d", ErrConflict, header.Number, s.Number+1)
	case header.ParentHash != s.Hash:
		return fmt.Errorf("%w: parent hash is %s, expected %s", ErrConflict, header.ParentHash, s.Hash)
	case header.OldRoot != s.Root:
		return fmt.Errorf("%w: old root is %s, expected %s", ErrInvalid, header.OldRoot, s.Root)
	}
	return nil
}

func (s *ShardStatus) setTip(header *block.Header, hash block.Hash) {
	s.Adopted = s.Adopted[min(1, len(s.Adopted)):]
	s.Number, s.Hash, s.Root = header.Number, hash, header.NewRoot
	s.AccountCount, s.TotalMoney, s.TotalDebt = header.AccountCount, header.TotalMoney, header.TotalDebt
	s.InboxCursor, s.InboxHash, s.assets = header.InboxCursor, header.InboxHash, s.assets.ApplyChanges(header.Assets)
}

func checkOutboxRoot(header *block.Header, outbox block.Outbox) error {
	if root := outbox.ComputeRoot(); root != header.OutboxRoot {
		return fmt.Errorf("%w: outbox root is %s, but the outbox hashes to %s", ErrInvalid, header.OutboxRoot, root)
	}
	return nil
}
