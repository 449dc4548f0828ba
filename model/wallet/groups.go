package wallet

import "cmp"

// A remote member's ID is used once, so it has at most one escrow, ever. That escrow ends once, on the coordinator: a payout needs
// every escrow of the group, and pays all members in one block. So one return rules out the payout for good, and a return is safe
// at any time. The ending of its own escrow gives a remote member's status.

// escrowTimeout is the default time from a remote member's execution to its deadline.
const escrowTimeout = 1

// EscrowMember runs the remote member of request at index, on that member's shard. It returns false if the member's ID has ended.
func (s *Shard) EscrowMember(request Request, index int) bool {
	member := &request[index]
	if s.hasRecord(member.Key) {
		return false
	}
	escrow := Credit{
		Key: member.Key, Kind: EscrowCredit, To: AccountID{request.getCoordinator(), member.From.Asset, EscrowIndex}, Amount: member.sumLegs(),
		GroupKey: request[0].Key, RequestHash: hashSlice(request), Deadline: cmp.Or(member.ExpiresAt, s.Time+escrowTimeout),
	}
	result := s.checkAccounts(member)
	if result == OK {
		result = s.debitPayer(member, &escrow.Counted)
	}
	if result == OK {
		result = Escrowed
		s.sendCredit(escrow)
		if s.variant == escrowIsRefundable {
			s.Payments[Payment{member.Key, member.Legs[0].To}] = PaymentTotals{Refundable: member.Legs[0].Amount}
		}
	}
	s.Records[member.Key] = Record{result, escrow.RequestHash}
	return true
}

func (s *Shard) hasRecord(key Key) bool {
	_, exists := s.Records[key]
	return exists
}

// Execute runs request on its coordinator. It returns false if it changes nothing: the IDs of all local members have ended, or the
// group waits for an escrow. The waiting request is in no state, so it needs its caller; the escrows do not.
func (s *Shard) Execute(request Request) bool {
	hash := hashSlice(request)
	var hasNewMember, isWaiting, hasFailed bool
	for index := range request {
		member := &request[index]
		if !request.isRemote(member) {
			hasNewMember, hasFailed = hasNewMember || !s.hasRecord(member.Key), hasFailed || s.hasRecord(member.Key)
			continue
		}
		escrow, hasArrived := s.Escrows[member.Key]
		_, hasEnded := s.IsEscrowPaid[member.Key]
		isForOtherGroup := escrow.RequestHash != hash && s.variant != escrowIgnoresHash
		hasFailed = hasFailed || hasEnded || hasArrived && (isForOtherGroup || s.Time >= escrow.Deadline)
		isWaiting = isWaiting || !hasArrived && s.variant != payWithoutEveryEscrow
	}
	if !hasNewMember || isWaiting && !hasFailed {
		return false
	}
	failedIndex, failure := -1, LinkedOperationFailed
	if !hasFailed {
		failedIndex, failure = s.runMembers(request)
	}
	for index := range request {
		member, result := &request[index], failure
		if failure != OK && index != failedIndex {
			result = LinkedOperationFailed
		}
		if !request.isRemote(member) && !s.hasRecord(member.Key) {
			s.Records[member.Key] = Record{result, hash}
		}
	}
	return true
}

// runMembers applies all members, or none if one is rejected.
func (s *Shard) runMembers(request Request) (failedIndex int, failure Result) {
	trial := s
	if len(request) > 1 {
		trial = s.clone()
	}
	for index := range request {
		member := &request[index]
		if !request.isRemote(member) {
			if result := trial.executeOperation(member); result != OK {
				return index, result
			}
		} else if escrow, hasArrived := trial.Escrows[member.Key]; hasArrived {
			trial.endEscrow(escrow, member.sumLegs(), true)
			trial.payLegs(member)
		}
	}
	trial.applyDeferredDiversions()
	*s = *trial
	return -1, OK
}

func (s *Shard) endEscrow(escrow Credit, amount int, isPaid bool) {
	delete(s.Escrows, escrow.Key)
	s.IsEscrowPaid[escrow.Key] = isPaid
	s.addAmounts(escrow.To, -amount, 0)
}

// ReturnEscrow sends the escrow key back if its deadline has passed or its group's first ID has ended, and reports whether it did.
func (s *Shard) ReturnEscrow(key Key) bool {
	escrow, exists := s.Escrows[key]
	if isDue := s.Time >= escrow.Deadline && s.variant != noDeadline; !exists || !isDue && !s.hasRecord(escrow.GroupKey) {
		return false
	}
	if s.variant == statusFromDecisionRecord && !s.hasRecord(escrow.GroupKey) {
		s.Records[escrow.GroupKey] = Record{LinkedOperationFailed, escrow.RequestHash}
	}
	s.endEscrow(escrow, escrow.Amount, false)
	s.sendCredit(Credit{Key: key, Kind: EscrowReturn, To: key.From, Amount: escrow.Amount, Counted: escrow.Counted})
	return true
}

func (s *Shard) releaseEscrowedDebit(returned Credit) {
	if s.variant == returnIgnoresPeriod {
		for index, kind := range debitLimits {
			returned.Counted[index].Serial = s.Accounts[returned.To].Counters[kind].Serial
		}
	}
	s.releaseDebit(returned.Key, returned.Amount, &returned.Counted)
}

// Status is what a lookup answers about an operation.
type Status uint8

const (
	// NotFound means that the ID has no record of this request.
	NotFound Status = iota
	// Pending means that the operation's money is in escrow, or on its way there.
	Pending
	// Final means that the operation took effect.
	Final
	// Rejected means that it never will.
	Rejected
)

// GetStatus returns the status of the member of request at index, from the ordered state of each shard.
func GetStatus(shards []*Shard, request Request, index int) Status {
	member, coordinator := &request[index], shards[request.getCoordinator()]
	record, exists := shards[member.From.Shard].Records[member.Key]
	if !exists || record.RequestHash != hashSlice(request) {
		return NotFound
	}
	isFinal, isDecided := record.Result == OK, true
	if record.Result == Escrowed {
		isFinal, isDecided = coordinator.IsEscrowPaid[member.Key]
	}
	if coordinator.variant == statusFromDecisionRecord {
		record, isDecided = coordinator.Records[request[0].Key]
		isFinal = record.Result == OK
	}
	switch {
	case !isDecided:
		return Pending
	case isFinal:
		return Final
	}
	return Rejected
}
