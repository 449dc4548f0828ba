package block

import "fmt"

// Link places an operation in a group whose members all succeed or are all rejected. The members are consecutive
// in a request, a forward and a block. The zero value means that the operation is in no group.
type Link struct{ Index, Count uint8 }

// HasNext reports whether another member follows.
func (l Link) HasNext() bool { return l.Index+1 < l.Count }

// CountLinked returns the number of operations at the start of operations that are decided together: the
// members of one group, or else 1. A group that lacks a member is not decided together, so the result is then 1 too.
func CountLinked(operations []Operation) int {
	if operations[0].Details == nil {
		return 1
	}
	count := operations[0].Details.Link.Count
	if count == 0 || int(count) > len(operations) {
		return 1
	}
	for index := range count {
		if operations[index].GetDetails().Link != (Link{Index: index, Count: count}) {
			return 1
		}
	}
	return int(count)
}

// ValidateGroup checks the rules that concern several members of a group. No member may depend on another one's
// record, since the ID index does not have that while the group runs.
func ValidateGroup(group []Operation, shardCount int) error {
	for index := range group {
		member := &group[index]
		for otherIndex := range group {
			switch other := &group[otherIndex]; {
			case otherIndex == index:
			case other.Key() == member.Key():
				return fmt.Errorf("id %s from %d appears twice among linked transfers", member.ID, member.From)
			case other.Key() == member.GetDetails().Target:
				return fmt.Errorf("%s %s names transfer %s, to which it is linked", member.Kind, member.ID, other.ID)
			case member.Kind == KindRefund && other.Kind == KindRefund && member.GetRefundedPayment() == other.GetRefundedPayment():
				return fmt.Errorf("linked refunds %s and %s return the same payment", member.ID, other.ID)
			}
		}
	}
	if HasRemoteMember(group, shardCount) {
		return validateRemoteMembers(group, shardCount)
	}
	return nil
}
