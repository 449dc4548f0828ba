package leader

import (
	"sort"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/prover/dispatcher"
)

const (
	// resendPeriod is the time after a leader's start during which forwards may have waited for it.
	resendPeriod = time.Second
	// resendGatherTime lets the resends of all routers join one block.
	resendGatherTime = 10 * time.Millisecond
	// resendQuietTime without a duplicate ends the resends of the previous leader's own callers.
	resendQuietTime = 20 * time.Millisecond
)

// sealer owns the open block: it decides when a block opens and ends, and fills it with credits and expiries.
//
// A proof costs the same whatever it holds. When provers are short, the sealer therefore cuts its blocks to fit the proof
// that they will share: see journal/cutting-blocks-to-fit-proofs.md.
type sealer struct {
	env       *environment
	backlog   *backlog
	admission *admission
	builder   *state.Builder
	startTime time.Time

	// The open block was opened at openTime, and its ledger time is at least openTimestamp.
	openTime      time.Time
	openTimestamp block.Timestamp
	openFormat    block.Format
	callerWeights map[string]int
	// rules are those of rulesConfig. The leader first saw them at rulesHeight.
	rules       *block.LimitRules
	rulesConfig *wire.Config
	rulesHeight block.Height
	// eventWeight is the sum of GetEventWeight over the open block's requests.
	eventWeight int
	// turnTime is the turn for which a timer waits, or zero. lastTurnTime is the one before.
	turnTime, lastTurnTime time.Time
	// overdueTime, if not zero, is a time before the turn at which the open block ends.
	overdueTime time.Time
	// duplicateTime is that of the newest resend of an earlier epoch's operation. A timer checks it at duplicateCheckTime.
	duplicateTime, duplicateCheckTime time.Time
	// isBusy is set while the newest sealed block filled at least half of a proof.
	isBusy bool
	// runRemainder is the cache of getRunRemainder. It serves the open block for as long as Now is runRemainderTime.
	runRemainder     int
	runRemainderTime time.Time

	// hasBackgroundWork is set while credits wait for the next budget.
	hasBackgroundWork bool
	// shouldDrain makes the next turn set isDraining, from which on no block opens.
	shouldDrain, isDraining bool
}

// prepareBlock makes sure that an open block can take all of the operations, and that no expired hold reserves money which
// they need. It returns needsExecution then, decided at the backlog's cap, or else what the operations must wait for.
func (s *sealer) prepareBlock(operations []block.Operation, current *call) progress {
	if s.hasCreditsBeforeRules() && !s.consumeInboxThrough(s.rulesHeight, s.admission.getWeightLimit(current.Caller)) {
		if s.env.budget <= 0 {
			return needsBudget
		}
		return decided
	}
	for s.ensureCapacity(operations, current.Caller) {
		hasLateDebits := s.builder.LoadLateDebits(operations, s.backlog) // FindBlockingHold counts them.
		key, isBlocked := s.builder.FindBlockingHold(operations, s.getExpiryCutoff())
		switch {
		case s.env.NodeView != nil && s.openFormat < chain.GetBlockFormat(s.env.NodeView.Config), // View will soon have the activation.
			s.openFormat < block.Format5 && needsFormat5(operations), // The gateway has seen the activation.
			!isBlocked && s.needsLaterTimestamp(operations, current.arrivalTime),
			!isBlocked && !hasLateDebits:
			return needsNextBlock
		case !isBlocked:
			return needsExecution
		case !s.env.hasBudget():
			return needsBudget
		}
		s.builder.ExpireHold(key)
		s.env.chargeWork(len(operations))
	}
	return decided
}

func needsFormat5(operations []block.Operation) bool {
	for index := range operations {
		if operations[index].NeedsFormat5() {
			return true
		}
	}
	return false
}

// ensureCapacity makes sure that an open block can take all of the operations. It returns false at the backlog's cap.
func (s *sealer) ensureCapacity(operations []block.Operation, caller string) bool {
	weight, eventWeight := 0, 0
	for index := range operations {
		weight += operations[index].Weight()
		eventWeight += operations[index].GetMaxEventWeight()
	}
	if s.builder.IsOpen() {
		// A block whose format or limits are older than the view's takes no more operations: they must run under the active rules.
		if s.openFormat >= chain.GetBlockFormat(s.env.View.Config) && s.builder.HasRules(s.getRules()) &&
			s.builder.HasRoomForGroup(operations) && s.eventWeight+eventWeight <= block.MaxWeight &&
			(s.builder.Weight() == 0 || s.builder.Weight()+weight <= s.getBlockCapacity()) {
			return true
		}
		s.sealBlock()
	}
	isOpen := s.openBlock(s.admission.getWeightLimit(caller), weight)
	if isOpen && !s.builder.HasRoomForGroup(operations) { // The largest group does not fit beside new rules.
		return s.ensureCapacity(operations, caller)
	}
	return isOpen
}

// getRules returns the limit rules for a new block: the view's, once the credits that precede them are consumed.
func (s *sealer) getRules() *block.LimitRules {
	if s.hasCreditsBeforeRules() {
		return s.builder.State().GetLimitRules()
	}
	return s.rules
}

// hasCreditsBeforeRules reports whether the view has new rules, and the inbox a segment that may have been final before they were
// requested. A later one that it includes is concurrent with that request, which ends only once every shard has the rules.
func (s *sealer) hasCreditsBeforeRules() bool {
	if config := s.env.View.Config; config != s.rulesConfig {
		if rules := chain.GetLimitRules(config); rules.GetID() != s.rules.GetID() {
			s.rules, s.rulesHeight = rules, s.env.View.Height
		}
		if s.rules != nil && s.builder.HasRules(s.rules) {
			s.rules = s.builder.State().GetLimitRules() // HasRules then only compares pointers.
		}
		s.rulesConfig = config
	}
	return !s.builder.HasRules(s.rules) && s.hasUnconsumedSegment(s.rulesHeight)
}

// needsLaterTimestamp reports whether the outcome of the operations could depend on an expiry, or a change of the day,
// since the block was opened. Sealing early for them would let a few operations fill the backlog's cap on blocks.
func (s *sealer) needsLaterTimestamp(operations []block.Operation, arrivalTime block.Timestamp) bool {
	for index := range operations {
		if expiresAt := operations[index].GetDetails().ExpiresAt; s.openTimestamp < expiresAt && expiresAt <= s.env.LedgerTime {
			return true
		}
	}
	now := min(arrivalTime, s.env.LedgerTime)
	if now <= s.builder.Timestamp() {
		return false
	}
	_, isBlocked := s.builder.FindBlockingHold(operations, now)
	return isBlocked || s.builder.DependsOnDay(operations, now)
}

// dependsOnLead reports whether the open block could reject the operations only because ledger time is ahead of the
// orderers' wall clocks, or could decide them otherwise because it lags after a stop. Either time may be the wrong one.
func (s *sealer) dependsOnLead(operations []block.Operation) bool {
	return s.builder.DependsOnExpiryAfter(operations, s.getExpiryCutoff()) ||
		s.env.MaxLag > 0 && s.builder.DependsOnTimeUntil(operations, s.env.LedgerTime+block.Timestamp(s.env.MaxLag.Microseconds()))
}

// getExpiryCutoff returns the latest expiry that has passed by both the open block's timestamp and the wall clocks.
func (s *sealer) getExpiryCutoff() block.Timestamp {
	return s.env.View.SubtractLead(s.builder.Timestamp())
}

// executeOperation runs an operation for which prepareBlock has made room.
func (s *sealer) executeOperation(operation *block.Operation, forward *Forward) receipt.Receipt {
	position := len(s.builder.Operations())
	s.builder.Execute(operation)
	s.recordConsequences(position + 1)
	return s.recordOperation(position, forward)
}

// executeGroup is executeOperation for a linked group.
func (s *sealer) executeGroup(operations []block.Operation, forward *Forward) []receipt.Receipt {
	answers, first := make([]receipt.Receipt, len(operations)), len(s.builder.Operations())
	for index := range s.builder.ExecuteGroup(operations) {
		answers[index] = s.recordOperation(first+index, forward)
	}
	s.recordConsequences(first + len(operations))
	return answers
}

// recordConsequences takes the position from which the open block has only diversions and returns of escrows.
func (s *sealer) recordConsequences(first int) {
	diversions := s.builder.Operations()[first:]
	for index := range diversions {
		s.backlog.refunds.recordOperation(&diversions[index])
		s.eventWeight += diversions[index].GetEventWeight()
	}
	s.env.chargeWork(len(diversions))
}

func (s *sealer) recordOperation(position int, forward *Forward) receipt.Receipt {
	operation := &s.builder.Operations()[position]
	s.callerWeights[forward.Caller] += operation.Weight()
	s.eventWeight += operation.GetEventWeight()
	if forward.Age > resendGatherTime && s.env.Now.Sub(s.startTime) < resendPeriod {
		s.sealBy(s.env.Now.Add(max(BlockInterval-forward.Age, resendGatherTime+s.getResendDelay())))
	}
	return s.backlog.recordOperation(position)
}

// recordInheritedDuplicate follows the resend of an operation that an earlier leader has sealed. Callers that were connected to that
// leader resend those of its lost block at the same time, and no forward has their age. So the open block ends with the first such burst.
func (s *sealer) recordInheritedDuplicate() {
	s.duplicateTime = s.env.Now
	if s.duplicateCheckTime.IsZero() && s.env.Now.Sub(s.startTime) < resendPeriod {
		s.checkDuplicates()
	}
}

func (s *sealer) checkDuplicates() {
	switch quietTime := s.duplicateTime.Add(resendQuietTime + s.getResendDelay()); {
	case quietTime.After(s.env.Now):
		s.duplicateCheckTime, s.env.ready.Timers = quietTime, append(s.env.ready.Timers, quietTime)
	case s.builder.IsOpen() && !s.openTime.After(s.duplicateTime):
		s.sealBy(s.env.Now)
	}
}

// getResendDelay returns the time until the resends of the farthest region are due: its routers learn of the epoch half a
// round trip later. A block for each region would need a second proof while all of a lost zone's shards compete for workers.
func (s *sealer) getResendDelay() (delay time.Duration) {
	for index := range s.env.Voters {
		if voter := &s.env.Voters[index]; voter.IsConnected {
			delay = max(delay, voter.RoundTrip-s.env.Now.Sub(s.startTime))
		}
	}
	return delay
}

// sealBy ends the open block before the turn, so that an operation does not wait out a second interval.
func (s *sealer) sealBy(deadline time.Time) {
	if deadline.Add(resendGatherTime).Before(s.turnTime) && (s.overdueTime.IsZero() || deadline.Add(resendGatherTime).Before(s.overdueTime)) {
		s.overdueTime, s.env.ready.Timers = deadline, append(s.env.ready.Timers, deadline)
	}
}

// openBlock opens a block unless the backlog has reached weightLimit. The inbox gets the first half of the block, so
// neither credits nor operations can starve the other. reservedWeight, at most the other half, stays free with its diversions.
func (s *sealer) openBlock(weightLimit, reservedWeight int) bool {
	if s.isDraining || s.admission.checkNewBlock(weightLimit) != CauseNone {
		return false
	}
	s.openTime, s.openTimestamp, s.callerWeights, s.eventWeight = s.env.Now, s.env.LedgerTime, make(map[string]int), 0
	s.openFormat = chain.GetBlockFormat(s.env.View.Config)
	s.builder.Configure(state.Settings{Format: s.openFormat, DebtLimit: s.env.DebtLimit, Rules: s.getRules()})
	s.builder.OpenBlock(s.openTimestamp)
	maxWeight := block.MaxWeight - s.builder.GetMaxWeight(reservedWeight)
	s.consumeInbox(s.getBlockCapacity()/2, maxWeight)
	s.endExpiredHolds(min(s.builder.Weight()+expiriesPerStep, maxWeight))
	s.scheduleTurn()
	return true
}

// scheduleTurn sets a timer for the shard's next turn. Turns are spread evenly over BlockInterval in
// ledger time, which all nodes share, so provers get a steady flow of blocks.
func (s *sealer) scheduleTurn() {
	if !s.turnTime.IsZero() {
		return
	}
	offset := BlockInterval * time.Duration(s.env.Shard) / time.Duration(len(s.env.View.Shards))
	phase := (time.Duration(s.openTimestamp%block.Timestamp(BlockInterval.Microseconds()))*time.Microsecond + offset) % BlockInterval
	turnTime := s.openTime.Add(BlockInterval - phase)
	// Ledger time is an estimate that can step back by a little, which must not repeat the last turn.
	if turnTime.Sub(s.lastTurnTime) < BlockInterval/4 {
		turnTime = s.lastTurnTime.Add(BlockInterval)
	}
	s.setTurnTime(turnTime)
}

func (s *sealer) setTurnTime(at time.Time) {
	s.turnTime, s.env.ready.Timers = at, append(s.env.ready.Timers, at)
}

func (s *sealer) handleTimer(at time.Time) {
	if at.Equal(s.duplicateCheckTime) {
		s.checkDuplicates()
	}
	switch {
	case at.Equal(s.turnTime):
		s.turnTime, s.lastTurnTime = time.Time{}, at
		deadline := s.openTime.Add(BlockInterval - resendGatherTime)
		if s.isBusy && !s.shouldDrain && s.builder.IsOpen() && deadline.After(at) {
			// A full block has ended between two turns. Sealing its successor now would cost one more proof in every interval. Each
			// deadline is a little less than an interval away, so blocks that are not full return to the turn.
			s.setTurnTime(at.Add(BlockInterval))
			s.sealBy(deadline)
			return
		}
		s.sealBlock()
		s.isDraining = s.shouldDrain
	case at.Equal(s.overdueTime):
		s.sealBlock()
	}
}

func (s *sealer) setDraining(shouldDrain bool) {
	s.shouldDrain, s.isDraining = shouldDrain, shouldDrain && (s.isDraining || s.turnTime.IsZero())
}

// sealBlock fills the open block, if any, from the inbox and sends it on its way. It abandons an empty one.
func (s *sealer) sealBlock() {
	if !s.builder.IsOpen() {
		return
	}
	s.overdueTime = time.Time{}
	s.consumeInbox(block.MaxWeight, block.MaxWeight)
	if s.builder.Weight() == 0 {
		s.builder.AbandonEmptyBlock()
		return
	}
	sealed := &Block{
		OpenTime: s.openTime, SealTime: s.env.Now,
		weight: s.builder.Weight(), callerWeights: s.callerWeights, configVersion: s.env.View.Config.GetVersion(),
	}
	s.isBusy = sealed.weight >= block.MaxWeight/2
	sealed.closed = s.builder.CloseBlock()
	s.backlog.appendBlock(sealed)
	s.runRemainderTime = time.Time{}
}

func (s *sealer) sealForProof() {
	s.runRemainderTime = time.Time{}
	if s.getRunRemainder() >= max(1, s.builder.Weight()) {
		s.sealBlock()
	}
}

// getRunRemainder returns the weight that can still join the proof of the newest block. While a run waits
// for a prover, the unhashed blocks will wait too.
func (s *sealer) getRunRemainder() int {
	if !s.runRemainderTime.Equal(s.env.Now) {
		s.runRemainder, s.runRemainderTime = s.env.GetRunRemainder(s.backlog.unhashedWeights...), s.env.Now
	}
	return s.runRemainder
}

// getBlockCapacity returns the weight at which the open block counts as full.
func (s *sealer) getBlockCapacity() int {
	if remainder := s.getRunRemainder(); remainder >= max(dispatcher.MinRunRemainder, s.builder.Weight()) {
		return remainder
	}
	return block.MaxWeight
}

// listUnconsumedSegments returns the inbox segments that are in no block yet, or none while the shard is suspended.
func (s *sealer) listUnconsumedSegments() []block.InboxSegment {
	if s.env.isSuspended() {
		return nil
	}
	inbox, consumedHeight := s.env.Inbox, s.builder.State().InboxHeight()
	return inbox[sort.Search(len(inbox), func(index int) bool { return inbox[index].Height > consumedHeight }):]
}

// hasUnconsumedSegment reports whether a segment at or below height is in no block yet.
func (s *sealer) hasUnconsumedSegment(height block.Height) bool {
	segments := s.listUnconsumedSegments()
	return len(segments) > 0 && segments[0].Height <= height
}

// consumeInbox credits segments until the open block would weigh more than weightLimit. An empty block
// takes any segment. Each stays within maxWeight with its diversions.
func (s *sealer) consumeInbox(weightLimit, maxWeight int) {
	for _, segment := range s.listUnconsumedSegments() {
		if weight := s.builder.Weight(); weight > 0 && weight+len(segment.Credits) > min(weightLimit, s.getBlockCapacity()) ||
			!s.builder.HasRoomForSegment(segment, maxWeight) {
			return
		}
		position := len(s.builder.Operations())
		s.builder.ConsumeSegment(segment)
		s.recordConsequences(position)
		s.backlog.refunds.recordCredits(segment.Credits)
		s.env.chargeWork(len(segment.Credits))
	}
}

// consumeInboxThrough credits every segment up to height, in as many blocks as it takes. The last one stays open. It
// returns false if the budget ends, or the backlog reaches weightLimit, first.
func (s *sealer) consumeInboxThrough(height block.Height, weightLimit int) bool {
	for s.hasUnconsumedSegment(height) {
		if !s.env.hasBudget() || !s.builder.IsOpen() && !s.openBlock(weightLimit, 0) {
			return false
		}
		s.consumeInbox(block.MaxWeight, block.MaxWeight)
		if s.hasUnconsumedSegment(height) {
			s.sealBlock()
		}
	}
	return true
}

// runBackgroundWork adopts new limit rules, resumes after lost blocks and consumes credits, without waiting for a request.
func (s *sealer) runBackgroundWork() {
	weightLimit := s.admission.getBackgroundWeightLimit()
	if weightLimit > 0 && s.hasCreditsBeforeRules() {
		s.consumeInboxThrough(s.rulesHeight, weightLimit)
	}
	if weightLimit > 0 && (!s.builder.HasRules(s.getRules()) || s.builder.State().GetLostHeight() != 0) {
		s.sealBlock()
		s.openBlock(weightLimit, 0)
	}
	s.hasBackgroundWork = weightLimit > 0 && !s.consumeInboxThrough(s.env.View.Height, weightLimit) && s.env.budget <= 0
}

// expireHolds ends some expired holds without waiting for a request. It never seals a block.
func (s *sealer) expireHolds() {
	weightLimit := s.admission.getBackgroundWeightLimit()
	switch expiry, exists := s.builder.NextHoldExpiry(); {
	case !exists || expiry > s.env.View.SubtractLead(s.env.LedgerTime) || weightLimit == 0:
	case s.builder.IsOpen():
		s.endExpiredHolds(min(s.builder.Weight()+expiriesPerStep, s.getBlockCapacity()/2))
	default:
		s.openBlock(weightLimit, 0)
	}
}

// endExpiredHolds ends the holds and the escrows that are past their expiry, until the open block weighs weightLimit.
func (s *sealer) endExpiredHolds(weightLimit int) {
	for s.builder.Weight() < weightLimit {
		position := len(s.builder.Operations())
		if expiry, _ := s.builder.NextHoldExpiry(); expiry > s.getExpiryCutoff() || !s.builder.ExpireNextHold() {
			return
		}
		if s.builder.Operations()[position].Kind.HasID() { // An escrow ends with a cancellation.
			s.backlog.recordOperation(position)
		}
		s.env.chargeWork(1)
	}
}
