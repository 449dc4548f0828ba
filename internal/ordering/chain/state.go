package chain

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// State is an orderer's state machine. It is not safe for concurrent use. Callers may read the
// embedded View, and change it only through Apply.
type State struct {
	View
	// inboxes has each shard's ordered, unconsumed segments.
	// Invariant: their credits number InboxEnd - InboxCursor.
	inboxes [][]queuedSegment
	// debtLimit is that of block.GenesisAsset. It is 0 until checkDebt needs it.
	debtLimit uint64
}

// queuedSegment keeps its credits encoded, which takes a third of the memory and gives the garbage collector nothing
// to scan. It owns those bytes, so a stalled shard does not retain other shards' segments.
type queuedSegment struct {
	height  block.Height
	count   uint64
	amounts assetAmounts
	hash    block.Hash
	encoded []byte
}

func newQueuedSegment(height block.Height, segment *block.Segment, shardCount int) queuedSegment {
	queued := queuedSegment{height: height, count: uint64(segment.Count), hash: segment.Hash, encoded: segment.AppendCredits(nil)}
	for _, credit := range segment.ListSummaries() {
		*queued.amounts.getAmount(credit.To.Asset(shardCount)) += credit.Amount
	}
	return queued
}

// Prepared is an immutable command that has passed every check that needs no state. Exactly one of
// its fields is set.
type Prepared struct {
	run          *verifiedRun
	epochClaim   *wire.EpochClaim
	configChange *wire.ConfigChange
	clockRecord  *wire.ClockRecord
	recovery     *wire.ForcedRecovery
}

// NewState returns the state at height 0. genesis must pass ValidateGenesis.
func NewState(genesis *wire.Genesis) *State {
	view := NewView(genesis)
	return &State{View: *view, inboxes: make([][]queuedSegment, len(view.Shards))}
}

// Apply executes a command, wholly or not at all. Its blocks are ordered at timestamp, or at
// GetNewestTime if that is later. A repetition of the command that produced a shard's
// tip, its epoch or the configuration returns no events and no error. The events have their credits only encoded.
func (s *State) Apply(prepared *Prepared, timestamp block.Timestamp) ([]Event, error) {
	switch {
	case prepared.run != nil:
		return s.applyRun(prepared.run, max(timestamp, s.GetNewestTime()))
	case prepared.clockRecord != nil:
		return s.applyClockRecord(prepared.clockRecord), nil
	case prepared.recovery != nil:
		return s.applyForcedRecovery(prepared.recovery)
	case prepared.epochClaim != nil:
		return s.applyEpochClaim(prepared.epochClaim)
	default:
		return s.applyConfigChange(prepared.configChange, max(timestamp, s.GetNewestTime()))
	}
}

func (s *State) applyEpochClaim(claim *wire.EpochClaim) ([]Event, error) {
	status, err := s.getShard(block.ShardID(claim.GetShard()))
	if err != nil {
		return nil, err
	}
	if status.Epoch != 0 && uint64(status.Epoch-1) == claim.GetPreviousEpoch() &&
		status.Leader == claim.GetLeader() && status.Incarnation == claim.GetIncarnation() {
		return nil, nil
	}
	if err := s.grantEpoch(claim); err != nil {
		return nil, err
	}
	return []Event{{Epoch: claim}}, nil
}

func (s *State) applyConfigChange(change *wire.ConfigChange, timestamp block.Timestamp) ([]Event, error) {
	next := proto.CloneOf(change.GetConfig())
	next.Version = change.GetPreviousVersion() + 1
	next.EndedUtcOffsets = s.Config.GetEndedUtcOffsets()
	if proto.Equal(next, s.Config) {
		return nil, nil
	}
	if change.GetPreviousVersion() != s.Config.GetVersion() {
		return nil, fmt.Errorf("%w: previous_version is %d, but the config has version %d",
			ErrConflict, change.GetPreviousVersion(), s.Config.GetVersion())
	}
	if err := s.ValidateConfigChange(next); err != nil {
		return nil, err
	}
	if GetActiveVersion(s.Config) < version.V4 && GetActiveVersion(next) >= version.V4 {
		next.FirstVersion4Height = uint64(s.Height) + 1
	}
	s.recordEndedOffset(next, timestamp)
	s.setConfig(next)
	return []Event{{Config: next}}, nil
}
