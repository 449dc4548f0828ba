package client

import "slices"

// A node takes consecutive transfers with Linked as one group, so a request with only a part of a group would run that
// part, or link it to a stranger. Each attempt therefore has all members of a group or none, also those that have ended.

const reasonLinked = "linked_operation_failed"

// payerSets is a union-find structure of the payers that groups connect. A node orders only the operations of one request, so all
// operations of a set go to the node of its root, whatever their shards. The map has the parent of each payer that is no root.
type payerSets map[uint64]uint64

func (p payerSets) findRoot(payer uint64) uint64 {
	parent, hasParent := p[payer]
	if !hasParent {
		return payer
	}
	p[payer] = p.findRoot(parent)
	return p[payer]
}

// mergeSets keeps the root of first.
func (p payerSets) mergeSets(first, second uint64) {
	if kept, merged := p.findRoot(first), p.findRoot(second); kept != merged {
		p[merged] = kept
	}
}

// linkTransfers records the groups of an initialized submission. It refuses a group that could not be sent whole.
func (s *Submission) linkTransfers(transfers []Transfer) {
	for index := range transfers {
		s.states[index].isLinked = transfers[index].Linked
		s.hasLinks = s.hasLinks || transfers[index].Linked
	}
	if !s.hasLinks {
		return
	}
	s.linkedPayers = payerSets{}
	for next := int32(0); int(next) < len(transfers); {
		first, end := s.findGroup(next)
		group := s.receipts[first:end]
		for position := range group {
			s.linkedPayers.mergeSets(group[0].From, group[position].From)
		}
		next = end
		reason, message := reasonLinked, "a transfer that is linked to this one was refused"
		if transfers[end-1].Linked {
			reason, message = reasonInvalid, "the last transfer of the batch has Linked, but no transfer follows"
		} else if !slices.ContainsFunc(group, func(member Receipt) bool { return member.Status == StatusRefused }) {
			continue
		}
		for position := range group {
			if member := &group[position]; member.Status != StatusRefused {
				member.Status, member.Reason, member.Message = StatusRefused, reason, message
			}
		}
	}
}

// findGroup returns the indexes of the group of the operation at index, which may be its only member.
func (s *Submission) findGroup(index int32) (first, end int32) {
	for first = index; first > 0 && s.states[first-1].isLinked; {
		first--
	}
	for end = index + 1; int(end) < len(s.states) && s.states[end-1].isLinked; {
		end++
	}
	return first, end
}

// completeGroups adds the other members of their groups to the ascending indexes of a resend.
func (s *Submission) completeGroups(indexes []int32) (completed []int32) {
	for position := 0; position < len(indexes); {
		first, end := s.findGroup(indexes[position])
		start := position
		for position < len(indexes) && indexes[position] < end {
			position++
		}
		if s.prepareGroup(first, end, slices.Compact(indexes[start:position])) {
			for index := first; index < end; index++ {
				completed = append(completed, index)
			}
		}
	}
	return completed
}

// prepareGroup reports whether the group may be sent again, for its members queued. Otherwise it ends the open members.
func (s *Submission) prepareGroup(first, end int32, queued []int32) bool {
	var hasOpenMember, isInDoubt, wasRefused bool
	for index := first; index < end; index++ {
		state, receipt := &s.states[index], &s.receipts[index]
		hasOpenMember = hasOpenMember || !state.ended
		// An open member that is not queued is still in an earlier attempt.
		isInDoubt = isInDoubt || state.inDoubt || !state.ended && !slices.Contains(queued, index)
		wasRefused = wasRefused || state.ended && receipt.Status == StatusRefused
	}
	for index := first; index < end; index++ {
		s.states[index].inDoubt = isInDoubt
		// The caller knows that a member was refused, so the group must not run after all.
		if receipt := &s.receipts[index]; wasRefused && !s.states[index].ended {
			receipt.Status, receipt.Message = StatusUnknown, "a transfer that is linked to this one was refused, and this one got no answer"
			s.reportReceipt(index, true)
		}
	}
	return hasOpenMember && !wasRefused
}
