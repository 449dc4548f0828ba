package state

import (
	"fmt"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// Builder is a shard leader's tentative state with its trees. It executes operations as they arrive
// and seals them into blocks. It is not safe for concurrent use, and panics if a precondition of a
// method is broken.
type Builder struct {
	state *State
	epoch block.Epoch
	// settings apply from the next OpenBlock on.
	settings Settings
	// closedNumber and closedTimestamp are those of the last closed block.
	closedNumber    block.Number
	closedTimestamp block.Timestamp
	// tip belongs to ClosedBlock.Seal while any closed block is not sealed.
	tip *sealedTip

	isOpen     bool
	operations []block.Operation // reused from block to block
	segments   []block.ConsumedSegment
	weight     int
	// adoptedRules is the Rules of the open block's body.
	adoptedRules *block.LimitRules
	// resumedHeight is the ResumedHeight of the open block's body.
	resumedHeight block.Height
	// paymentCounts has the open block's number of payments to each shard.
	paymentCounts []int
	// lateDebits has what LoadLateDebits has loaded for the open block. The state has the part that the block uses.
	lateDebits block.LateDebitsByKind
	// endedHolds has the holds that the captures of BuildSubstitute have ended.
	endedHolds map[block.Key]bool
}

// NewBuilder takes ownership of state, which is the state after the block tipNumber with hash
// tipHash. It hashes the whole state, in parallel because a failover waits for it.
func NewBuilder(state *State, chainID block.Hash, epoch block.Epoch, tipNumber block.Number, tipHash block.Hash) *Builder {
	return newBuilder(state, chainID, epoch, tipNumber, tipHash, buildWorkerCount)
}

// NewBackgroundBuilder is NewBuilder on one core, which leaves the others to payments.
func NewBackgroundBuilder(state *State, chainID block.Hash, epoch block.Epoch, tipNumber block.Number, tipHash block.Hash) *Builder {
	return newBuilder(state, chainID, epoch, tipNumber, tipHash, 1)
}

func newBuilder(state *State, chainID block.Hash, epoch block.Epoch, tipNumber block.Number, tipHash block.Hash, workerCount int) *Builder {
	tip := &sealedTip{chainID: chainID, number: tipNumber, hash: tipHash}
	for _, array := range state.listArrays() {
		tip.trees, array.isRecording = append(tip.trees, newArrayTree(array, workerCount)), true
	}
	state.maybeShareAccounts()
	tip.setSummary(state.clone())
	state.expiries = newExpiryIndex()
	state.visitOpenHolds(state.expiries.addHold)
	return &Builder{
		state: state, epoch: epoch, closedNumber: tipNumber, closedTimestamp: state.timestamp, tip: tip,
		settings: Settings{Format: block.Format3}, paymentCounts: make([]int, state.shardCount),
	}
}

// Configure sets the settings of the blocks that are opened from now on. The default is block.Format3 without debt.
func (b *Builder) Configure(settings Settings) { b.settings = settings }

// SetEpoch sets the epoch of the blocks that are opened from now on.
func (b *Builder) SetEpoch(epoch block.Epoch) { b.epoch = epoch }

// IndexHolds builds the index of open holds, which the first capture would otherwise wait for.
func (b *Builder) IndexHolds() { b.state.indexHolds() }

// Root returns the state root after the last closed block, which must be sealed.
func (b *Builder) Root() block.Hash { return b.tip.root }

// State returns the tentative state, with the open block's effects. The caller only reads it.
func (b *Builder) State() *State { return b.state }

// GetAccount returns a tentative account.
func (b *Builder) GetAccount(index uint64) Account { return b.state.GetAccount(index) }

// OpenBlock starts a block whose timestamp is now, or the previous block's if that is later. No
// block may be open.
func (b *Builder) OpenBlock(now block.Timestamp) {
	b.requireOpen(false)
	b.isOpen = true
	b.state.timestamp, b.state.generation = max(now, b.state.timestamp), b.epoch.Generation()
	b.state.settings, b.state.lateDebits, b.lateDebits = b.settings, block.LateDebitsByKind{}, block.LateDebitsByKind{}
	if b.settings.Format >= block.Format5 && !b.HasRules(b.settings.Rules) {
		b.adoptedRules = b.settings.Rules
		b.state.adoptRules(b.adoptedRules)
		b.addWeight(1)
	}
	b.resumedHeight, b.state.lostHeight = b.state.lostHeight, 0
	if b.resumedHeight != 0 {
		b.addWeight(1)
	}
}

// HasRules reports whether OpenBlock would not have to adopt rules.
func (b *Builder) HasRules(rules *block.LimitRules) bool {
	return rules == nil || rules == b.state.rules || rules.GetID() == b.state.rules.GetID()
}

// AbandonEmptyBlock undoes OpenBlock. The open block must have weight 0.
func (b *Builder) AbandonEmptyBlock() {
	b.requireOpen(true)
	if b.weight != 0 {
		panic(fmt.Sprintf("abandoned block of shard %d has weight %d, expected 0", b.state.shard, b.weight))
	}
	b.isOpen, b.state.timestamp = false, b.closedTimestamp
}

// IsOpen reports whether a block is open.
func (b *Builder) IsOpen() bool { return b.isOpen }

// Timestamp returns the timestamp of the open block, or else of the last one.
func (b *Builder) Timestamp() block.Timestamp { return b.state.timestamp }

// Weight returns the proof capacity that the open block uses, or 0.
func (b *Builder) Weight() int { return b.weight }

// Operations returns the open block's operations. The slice is valid until the Builder next changes.
func (b *Builder) Operations() []block.Operation { return b.operations }

// Segments returns the open block's inbox segments. The slice is valid until the Builder next changes.
func (b *Builder) Segments() []block.ConsumedSegment { return b.segments }

// HasRoom reports whether the open block stays within block.MaxWeight and block.MaxSegmentCredits
// with the operation and its diversions, whatever its result. An empty block has room for any valid operation.
func (b *Builder) HasRoom(operation *block.Operation) bool {
	return b.HasRoomForGroup([]block.Operation{*operation})
}

// HasRoomForGroup is HasRoom for all of the operations together. An empty block has room for any valid group.
func (b *Builder) HasRoomForGroup(group []block.Operation) bool {
	weight := 0
	for index := range group {
		weight += group[index].Weight()
	}
	for index := range group {
		if !b.hasRoom(&group[index], weight) {
			return false
		}
	}
	return b.weight+b.GetMaxWeight(weight) <= block.MaxWeight || b.weight+weight+b.countConsequences(group) <= block.MaxWeight
}

// hasRoom checks the segments. It assumes that all of weight goes to each shard that the operation pays.
func (b *Builder) hasRoom(operation *block.Operation, weight int) bool {
	if b.weight+weight <= block.MaxSegmentCredits {
		return true
	}
	isFull := func(to block.AccountID) bool {
		destination := to.Shard(b.state.shardCount)
		return to != 0 && destination != b.state.shard && b.paymentCounts[destination]+weight > block.MaxSegmentCredits
	}
	details, payee := operation.GetDetails(), operation.To
	switch {
	case operation.Kind == block.KindCapture:
		payee = b.findHold(details.Target).to
	case details.Stage == block.StageEscrow:
		return !isFull(details.EscrowAccount)
	case details.Stage == block.StagePayout && isFull(operation.From):
		return false
	}
	return !isFull(payee) &&
		!slices.ContainsFunc(details.Legs, func(leg block.Leg) bool { return isFull(leg.To) })
}

// findHold returns the open hold with key, or the zero hold. It records no access.
func (b *Builder) findHold(key block.Key) hold {
	if slot := b.state.findHoldSlot(key); slot != 0 {
		return b.state.decodeHold(b.state.holds.getRecordAt(int(slot - 1)))
	}
	return hold{}
}

// GetHoldPayee returns the payee of the open hold with key, or 0.
func (b *Builder) GetHoldPayee(key block.Key) block.AccountID { return b.findHold(key).to }

// Execute runs a request and appends a copy of it, with Result and Resolved set, to the open block.
// The records of its diversions follow. The copy is valid until the Builder next changes. A member of a linked group is rejected: see ExecuteGroup.
//
// The caller has checked HasRoom, Validate, ValidateStage, LacksEscrow, that the key is unused and that the accounts exist, and
// has called InheritFromPayment for a refund, and InheritFromHold if NeedsHold is true.
func (b *Builder) Execute(request *block.Operation) *block.Operation {
	operation := b.appendRequest(request)
	b.claimHoldSlot(operation)
	var actual outcome
	if err := b.state.executeAlone(operation, &actual); err != nil {
		panic(fmt.Sprintf("execute %s %s from %d: %v", operation.Kind, operation.ID, operation.From, err))
	}
	b.recordOutcome(operation, &actual)
	position := len(b.operations) - 1
	b.recordConsequences()
	return &b.operations[position]
}

// ExecuteGroup is Execute for all members of a linked group, which succeed together or are all rejected. The
// caller has also checked block.ValidateGroup and HasRoomForGroup.
func (b *Builder) ExecuteGroup(requests []block.Operation) []block.Operation {
	if count := block.CountLinked(requests); count < 2 || count != len(requests) {
		panic(fmt.Sprintf("%d operations start with a linked group of %d", len(requests), count))
	}
	for index := range requests {
		b.appendRequest(&requests[index])
	}
	group := b.operations[len(b.operations)-len(requests):]
	outcomes, err := b.state.executeGroup(group, b.claimHoldSlot)
	if err != nil {
		panic(fmt.Sprintf("execute the group of %s from %d: %v", group[0].ID, group[0].From, err))
	}
	for index := range group {
		b.recordOutcome(&group[index], &outcomes[index])
	}
	end := len(b.operations)
	b.recordConsequences()
	return b.operations[end-len(group) : end]
}

func (b *Builder) appendRequest(request *block.Operation) *block.Operation {
	b.addWeight(request.Weight())
	b.copyLateDebits(request)
	b.operations = append(b.operations, *request)
	operation := &b.operations[len(b.operations)-1]
	if request.Details != nil {
		details := *request.Details
		details.Legs = slices.Clone(details.Legs)
		operation.Details = &details
	}
	return operation
}

func (b *Builder) claimHoldSlot(operation *block.Operation) {
	if operation.Kind.NamesHold() {
		operation.Details.Resolved.HoldSlot = b.state.findHoldSlot(operation.Details.Target)
	} else if operation.Kind.ResolvesDiversion() {
		operation.Details.Resolved.HoldSlot = b.state.findDiversionSlot(operation)
	} else if operation.GetStage() == block.StagePayout {
		operation.Details.Resolved.HoldSlot = b.state.findHoldSlot(operation.Key())
	}
}

func (b *Builder) recordOutcome(operation *block.Operation, actual *outcome) {
	operation.Result = actual.result
	if operation.Details != nil {
		operation.Details.Resolved = actual.resolved
	} else if actual.resolved != (block.Resolved{}) {
		operation.Details = &block.Details{Resolved: actual.resolved}
	}
	operation.VisitPayments(func(to block.AccountID, _ uint64) { b.paymentCounts[to.Shard(b.state.shardCount)]++ })
}

// ConsumeSegment credits the shard's next inbox segment in the open block, for which HasRoomForSegment
// must hold. The block shares segment.Credits.
func (b *Builder) ConsumeSegment(segment block.InboxSegment) {
	b.addWeight(len(segment.Credits))
	if err := b.state.consumeSegment(segment); err != nil {
		panic(fmt.Sprintf("consume a segment on shard %d: %v", b.state.shard, err))
	}
	b.segments = append(b.segments, block.ConsumedSegment{InboxSegment: segment, Position: len(b.operations)})
	b.recordConsequences()
}

// NextHoldExpiry returns the earliest expiry of an open hold, and false if none has an expiry.
func (b *Builder) NextHoldExpiry() (block.Timestamp, bool) {
	if b.state.expiries.all.Len() == 0 {
		return 0, false
	}
	return b.state.expiries.all.entries[0].at, true
}

// ExpireNextHold ends the hold of NextHoldExpiry with a KindExpireHold or, if that is an escrow, with a cancellation. It does nothing and returns
// false if that expiry is after the open block's Timestamp, or the block is full.
func (b *Builder) ExpireNextHold() bool {
	if expiresAt, _ := b.NextHoldExpiry(); !b.state.hasExpired(expiresAt) || b.weight == block.MaxWeight {
		return false
	}
	key := b.state.expiries.all.entries[0].key
	if key.From.Shard(b.state.shardCount) == b.state.shard {
		b.ExpireHold(key)
		return true
	}
	cancellation := block.NewEscrowCancellation(key, b.findHold(key).to)
	hasRoom := b.HasRoom(&cancellation)
	if hasRoom {
		b.Execute(&cancellation)
	}
	return hasRoom
}

// ExpireHold appends a KindExpireHold for the hold with key, which must have expired by the open block's Timestamp.
func (b *Builder) ExpireHold(key block.Key) {
	b.Execute(&block.Operation{Kind: block.KindExpireHold, From: key.From, Details: &block.Details{Target: key}})
}

// CloseBlock closes the open block. It hashes nothing, and the caller must seal the result.
func (b *Builder) CloseBlock() *ClosedBlock {
	b.requireOpen(true)
	body := &block.Body{
		Format: b.state.settings.Format, DebtLimit: b.state.settings.DebtLimit,
		Shard: b.state.shard, Epoch: b.epoch, Number: b.closedNumber + 1, Timestamp: b.state.timestamp,
		Operations: slices.Clone(b.operations), Segments: b.segments, LateDebits: b.state.lateDebits, Rules: b.adoptedRules,
		ResumedHeight: b.resumedHeight,
	}
	body.DeriveSalt(b.state.saltKey)
	b.isOpen, b.operations, b.segments, b.weight, b.adoptedRules = false, b.operations[:0], nil, 0, nil
	clear(b.paymentCounts)
	return b.captureBlock(body)
}

// Seal closes the open block and seals it. All earlier blocks must be sealed.
func (b *Builder) Seal() *SealedBlock { return b.CloseBlock().Seal() }

// ReplayBlock re-executes the shard's next block, of any epoch, and checks every field of its header.
// The result has no Witness. All earlier blocks must be sealed. After an error the Builder is undefined.
func (b *Builder) ReplayBlock(header *block.Header, encodedBody []byte) (*SealedBlock, error) {
	return b.replayBlock(header, encodedBody, false)
}

// AdoptBlock is ReplayBlock with a Witness, so that the block can be proven.
func (b *Builder) AdoptBlock(header *block.Header, encodedBody []byte) (*SealedBlock, error) {
	return b.replayBlock(header, encodedBody, true)
}

func (b *Builder) replayBlock(header *block.Header, encodedBody []byte, needsWitness bool) (*SealedBlock, error) {
	if block.IsSubstitute(encodedBody) {
		return nil, fmt.Errorf("block %d of shard %d is a substitute, which has no header of its own", header.Number, header.Shard)
	}
	closed, err := b.executeBody(new(block.BodyDecoder), encodedBody)
	if err != nil {
		return nil, err
	}
	defer blockChangesPool.Put(closed.changes)
	sealed, err := closed.extendTip(encodedBody, needsWitness)
	if err != nil {
		return nil, err
	}
	return sealed, compareHeaders(header, &sealed.Header)
}

// executeBody re-executes and closes the shard's next block.
func (b *Builder) executeBody(decoder *block.BodyDecoder, encodedBody []byte) (*ClosedBlock, error) {
	b.requireOpen(false)
	body, err := decoder.Decode(encodedBody)
	if err != nil {
		return nil, err
	}
	if err := b.tip.checkSuccessor(body); err != nil {
		return nil, err
	}
	shared := b.state.accounts.overlay
	if shared != nil {
		shared.mutex.Lock()
		defer shared.mutex.Unlock()
	}
	if err := b.state.ApplyBody(body, nil); err != nil {
		return nil, err
	}
	closed := b.captureBlock(body)
	if shared != nil {
		// The store may have committed the block already.
		shared.removeEqualGroups(closed.changes.arrays[0].indexes)
	}
	return closed, nil
}

// captureBlock makes body, which the state has just executed, the last closed block.
func (b *Builder) captureBlock(body *block.Body) *ClosedBlock {
	b.closedNumber, b.closedTimestamp = body.Number, body.Timestamp
	changes, arrays := blockChangesPool.Get(), b.state.listArrays()
	changes.arrays = slices.Grow(changes.arrays[:0], len(arrays))[:len(arrays)]
	for position, array := range arrays {
		changes.arrays[position].takeFrom(array)
	}
	return &ClosedBlock{Body: body, tip: b.tip, summary: b.state.clone(), changes: changes}
}

func (b *Builder) addWeight(weight int) {
	b.requireOpen(true)
	b.weight += weight
	if b.weight > block.MaxWeight {
		panic(fmt.Sprintf("block of shard %d has weight %d, above the limit of %d", b.state.shard, b.weight, block.MaxWeight))
	}
}

func (b *Builder) requireOpen(expected bool) {
	if b.isOpen != expected {
		panic(fmt.Sprintf("builder of shard %d has IsOpen %t, expected %t", b.state.shard, b.isOpen, expected))
	}
}
