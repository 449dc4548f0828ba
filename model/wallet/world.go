package wallet

import (
	"fmt"
	"slices"
)

// Scenario is what callers and operators may do. A caller may send any request, or any shard's part of it, at any time and any
// number of times, or never.
type Scenario struct {
	ShardCount int
	Accounts   map[AccountID]Account
	// Rules lists the chain's versions. The first is that of the genesis, and the others follow at any time.
	Rules    []Rules
	Requests []Request
	// LastTime is the time up to which the clock may advance. It goes further only to reach the deadline of an escrow.
	LastTime int
	// MaxUnorderedBlocks is each shard's limit.
	MaxUnorderedBlocks int
	// HasRestore allows one backup, and one restore of it.
	HasRestore bool
}

// block is an executed block. It is immutable.
type block struct {
	*Shard
	consumesSegment bool
	stateHash, hash uint64
}

func newBlock(after *Shard, consumesSegment bool) *block {
	stateHash := after.hashState()
	return &block{after, consumesSegment, stateHash, combineHashes(stateHash, hashValue(consumesSegment), hashSlice(after.Entries), hashSlice(after.Outbox))}
}

// chain is the ordered state at one height. It is immutable.
type chain struct {
	tips         []*block
	inboxes      [][]Segment
	rulesVersion int
	// time is that of the last ordering. Only availableByHeightTime depends on it, so it is 0 in every other variant.
	time     int
	observer observer
	hash     uint64
}

func (c *chain) clone() *chain {
	clone := *c
	clone.tips, clone.inboxes = slices.Clone(c.tips), slices.Clone(c.inboxes)
	return &clone
}

func (c *chain) updateHash() {
	c.hash = combineHashes(uint64(c.rulesVersion), uint64(c.time), c.observer.computeHash())
	for shard, tip := range c.tips {
		c.hash = combineHashes(c.hash, tip.stateHash)
		for _, segment := range c.inboxes[shard] {
			c.hash = combineHashes(c.hash, uint64(segment.Time), hashSlice(segment.Credits))
		}
	}
}

// World is one state of a whole cluster. It is immutable.
type World struct {
	scenario *Scenario
	variant  Variant
	now      int
	chain    *chain
	// unordered has each shard's executed blocks above its tip.
	unordered [][]*block
	// backup is nil before the backup and after the restore.
	backup     *chain
	isRestored bool
}

func newWorld(scenario *Scenario, variant Variant) *World {
	genesis := &chain{inboxes: make([][]Segment, scenario.ShardCount)}
	for id := range scenario.ShardCount {
		shard := NewShard(id, &scenario.Rules[0], scenario.Accounts)
		shard.variant = variant
		genesis.tips = append(genesis.tips, newBlock(shard, false))
	}
	genesis.updateHash()
	return &World{scenario: scenario, variant: variant, chain: genesis, unordered: make([][]*block, scenario.ShardCount)}
}

// ListShards returns the ordered state of each shard.
func (w *World) ListShards() (shards []*Shard) {
	for _, tip := range w.chain.tips {
		shards = append(shards, tip.Shard)
	}
	return shards
}

func (w *World) computeHash() uint64 {
	hash := combineHashes(uint64(w.now), w.chain.hash, hashValue(w.isRestored))
	if w.backup != nil {
		hash = combineHashes(hash, w.backup.hash)
	}
	for _, blocks := range w.unordered {
		for _, unordered := range blocks {
			hash = combineHashes(hash, uint64(unordered.ID), unordered.hash)
		}
	}
	return hash
}

type stepKind uint8

const (
	// The ledger takes these steps by itself.
	stepOrder stepKind = iota
	stepConsume
	stepAdoptRules
	stepExpireHold
	stepReturnEscrow
	stepReachDeadline
	// These may never happen.
	stepExecute
	stepEscrow
	stepChangeRules
	stepTick
	stepDrop
	stepBackup
	stepRestore
)

var stepNames = [...]string{
	"order a block", "consume a segment", "adopt the rules", "expire", "return the escrow of", "tick", "execute", "escrow",
	"change the rules", "tick", "drop a block", "back up", "restore",
}

// step is one transition, which may be disabled in a given World.
type step struct {
	kind    stepKind
	shard   int
	request Request
	member  int
}

func (s step) isAutomatic() bool { return s.kind < stepExecute }

func (s step) String() string {
	switch {
	case s.shard < 0:
		return stepNames[s.kind]
	case s.request == nil:
		return fmt.Sprintf("shard %d: %s", s.shard, stepNames[s.kind])
	case s.kind == stepExecute:
		return fmt.Sprintf("shard %d: execute %v", s.shard, s.request)
	}
	return fmt.Sprintf("shard %d: %s %v", s.shard, stepNames[s.kind], s.request[s.member])
}

func (s *Scenario) listSteps() (steps []step) {
	for _, kind := range []stepKind{stepReachDeadline, stepChangeRules, stepTick, stepBackup, stepRestore} {
		steps = append(steps, step{kind: kind, shard: -1})
	}
	for shard := range s.ShardCount {
		for _, kind := range []stepKind{stepOrder, stepConsume, stepAdoptRules, stepDrop} {
			steps = append(steps, step{kind: kind, shard: shard})
		}
	}
	for _, request := range s.Requests {
		coordinator := request.getCoordinator()
		steps = append(steps, step{stepExecute, coordinator, request, 0})
		for index := range request {
			if member := &request[index]; request.isRemote(member) {
				steps = append(steps, step{stepEscrow, member.From.Shard, request, index}, step{stepReturnEscrow, coordinator, request, index})
			} else if member.Kind == OpenHold && member.ExpiresAt != 0 {
				steps = append(steps, step{stepExpireHold, coordinator, request, index})
			}
		}
	}
	return steps
}

// applyStep returns the next World, or nil if the step is disabled. It checks the invariants of each new height.
func (w *World) applyStep(current step) (*World, error) {
	next := *w
	switch kind := current.kind; {
	case kind == stepTick && w.now < w.scenario.LastTime, kind == stepReachDeadline && w.hasFutureDeadline():
		next.now++
	case kind == stepChangeRules && w.chain.rulesVersion+1 < len(w.scenario.Rules):
		next.chain = w.chain.clone()
		next.chain.rulesVersion++
		next.chain.updateHash()
	case kind == stepBackup && w.scenario.HasRestore && w.backup == nil && !w.isRestored:
		next.backup = w.chain
	case kind == stepRestore && w.backup != nil:
		next.restoreBackup()
		return &next, next.checkHeight()
	case current.shard < 0:
		return nil, nil
	default:
		return w.applyShardStep(current)
	}
	return &next, nil
}

func (w *World) hasFutureDeadline() bool {
	for _, tip := range w.chain.tips {
		for _, escrow := range tip.Escrows {
			if escrow.Deadline > w.now {
				return true
			}
		}
	}
	return false
}

// restoreBackup loses every later block and change of the rules. The clock goes on.
func (w *World) restoreBackup() {
	restored := w.backup
	if w.variant == restoreOneShard {
		restored = w.chain.clone()
		restored.tips[0], restored.inboxes[0] = w.backup.tips[0], w.backup.inboxes[0]
		restored.updateHash()
	}
	w.chain, w.unordered, w.backup, w.isRestored = restored, make([][]*block, len(w.unordered)), nil, true
}

func (w *World) applyShardStep(current step) (*World, error) {
	blocks := w.unordered[current.shard]
	switch {
	case current.kind == stepOrder && len(blocks) > 0:
		next := w.replaceUnordered(current.shard, blocks[1:])
		return next, next.orderBlock(blocks[0])
	case current.kind == stepDrop && len(blocks) > 0:
		return w.replaceUnordered(current.shard, blocks[:len(blocks)-1]), nil
	case current.kind == stepOrder, current.kind == stepDrop, len(blocks) == w.scenario.MaxUnorderedBlocks:
		return nil, nil
	}
	if after := w.executeBlock(current); after != nil {
		return w.replaceUnordered(current.shard, append(slices.Clip(blocks), newBlock(after, current.kind == stepConsume))), nil
	}
	return nil, nil
}

func (w *World) replaceUnordered(shard int, blocks []*block) *World {
	next := *w
	next.unordered = slices.Clone(w.unordered)
	next.unordered[shard] = blocks
	return &next
}

// executeBlock returns the shard after the step's block, or nil if that would be empty.
func (w *World) executeBlock(current step) *Shard {
	tip, inbox := w.chain.tips[current.shard], w.chain.inboxes[current.shard]
	for _, tip = range w.unordered[current.shard] {
		if tip.consumesSegment {
			inbox = inbox[1:]
		}
	}
	rules := &w.scenario.Rules[w.chain.rulesVersion]
	if current.kind == stepConsume && len(inbox) == 0 || current.kind == stepAdoptRules && tip.Rules == rules {
		return nil
	}
	shard, hasEffect := tip.OpenBlock(w.now), true
	switch current.kind {
	case stepConsume:
		shard.ConsumeSegment(inbox[0])
	case stepAdoptRules:
		shard.Rules = rules
	case stepExpireHold:
		hasEffect = shard.ExpireHold(current.request[current.member].Key)
	case stepReturnEscrow:
		hasEffect = shard.ReturnEscrow(current.request[current.member].Key)
	case stepEscrow:
		hasEffect = shard.EscrowMember(current.request, current.member)
	default:
		hasEffect = shard.Execute(current.request)
	}
	if !hasEffect {
		return nil
	}
	return shard
}

// orderBlock extends the chain of a new World.
func (w *World) orderBlock(ordered *block) error {
	previous := w.chain
	w.chain = previous.clone()
	w.chain.tips[ordered.ID] = ordered
	if w.variant == availableByHeightTime {
		w.chain.time = w.now
	}
	if ordered.consumesSegment {
		w.chain.inboxes[ordered.ID] = previous.inboxes[ordered.ID][1:]
	}
	for shard, inbox := range w.chain.inboxes {
		if credits := slices.DeleteFunc(slices.Clone(ordered.Outbox), func(credit Credit) bool { return credit.To.Shard != shard }); len(credits) > 0 {
			w.chain.inboxes[shard] = append(slices.Clip(inbox), Segment{w.now, credits})
		}
	}
	if err := w.chain.observer.observeBlock(previous.tips[ordered.ID].Shard, ordered.Shard); err != nil {
		return err
	}
	w.chain.updateHash()
	if err := w.checkAvailable(previous, ordered); err != nil {
		return err
	}
	return w.checkHeight()
}
