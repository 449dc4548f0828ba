package simulation

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// drawGroup returns the members of a new linked group, or of an earlier one.
func (g *generator) drawGroup() []*block.Operation {
	if len(g.members) > 0 && g.DrawBool(0.25) {
		return g.groups[drawRecent(g.Scheduler, g.members).Key()]
	}
	var members []*block.Operation
	var group []block.Operation
	maySpanShards := g.hasVersion5() && g.DrawBool(0.6)
	for size := 2 + g.Random.IntN(3); len(members) < size; {
		// A draw that is not used becomes a target that never existed.
		member := g.drawNewOperation()
		extended := append(group, *member)
		if (member.Kind <= block.KindRefund || member.Kind == block.KindAdjustHold) && block.ValidateGroup(extended, g.shardCount) == nil && (maySpanShards || !block.HasRemoteMember(extended, g.shardCount)) {
			members, group = append(members, member), extended
		}
	}
	return g.linkMembers(members...)
}

func (g *generator) linkMembers(members ...*block.Operation) []*block.Operation {
	for index, member := range members {
		member.Details = new(*member.GetDetails())
		member.Details.Link = block.Link{Index: uint8(index), Count: uint8(len(members))}
		g.groups[member.Key()] = members
	}
	g.members = append(g.members, members...)
	return members
}

// listResent returns operation, or its whole group.
func (g *generator) listResent(operation *block.Operation) []*block.Operation {
	if operation.GetDetails().Link.Count > 0 {
		return g.groups[operation.Key()]
	}
	return []*block.Operation{operation}
}

// applyPosition applies the operation at position of a block. The first member of a whole group applies all of them.
func (m *model) applyPosition(entry *block.Entry, operations []block.Operation, position int) error {
	operation := &operations[position]
	link := operation.GetDetails().Link
	if link.Count == 0 {
		return m.applyOperation(entry, operation)
	}
	members, first := m.groups[operation.Key()], position-int(link.Index)
	recorded := operations[max(first, 0):min(first+len(members), len(operations))]
	switch isWhole := slices.EqualFunc(members, recorded, func(a *block.Operation, b block.Operation) bool { return a.IsSameRequest(getRequest(&b)) }); {
	case isWhole && link.Index == 0:
		return m.applyGroup(entry, recorded)
	case isWhole:
		return nil
	case operation.Result != block.ResultLinkedOperationFailed:
		return fmt.Errorf("a member has result %s outside its group", operation.Result)
	case hasRemoteMember(members, m.shardCount) && slices.ContainsFunc(members, m.mayBeRefused):
	case !slices.ContainsFunc(members, func(member *block.Operation) bool {
		return m.records[member.Key()] != nil || m.lostKeys[member.Key()]
	}):
		return errors.New("a member is rejected alone, although no ID of its group has ended")
	}
	_, err := m.addRecord(entry, operation)
	return err
}

// applyGroup requires that all members succeed, or that one fails after those before it would have succeeded.
func (m *model) applyGroup(entry *block.Entry, group []block.Operation) error {
	cause := slices.IndexFunc(group, func(member block.Operation) bool {
		return member.Result != block.ResultOK && member.Result != block.ResultLinkedOperationFailed
	})
	executor, executed := m, group
	if cause >= 0 {
		executor, executed = m.cloneFor(group), slices.Clone(group[:cause+1])
		for index := range cause {
			executed[index].Result = block.ResultOK
		}
	}
	for index := range executed {
		// A sweep that was undone records no shortfall.
		if member := &executed[index]; index < cause && member.Details.UpTo {
			member.Details = new(*member.Details)
			member.Details.Resolved.Shortfall += member.Amount - executor.computeDebit(member)
		}
		if err := executor.applyOperation(entry, &executed[index]); err != nil {
			return fmt.Errorf("member %d: %w", index, err)
		}
	}
	for index := 0; index < len(group) && cause >= 0; index++ {
		current, err := m.addRecord(entry, &group[index])
		switch {
		case err != nil:
			return fmt.Errorf("member %d: %w", index, err)
		case index == cause:
			current.fundedHeight = executor.records[group[index].Key()].fundedHeight
		case group[index].Result != block.ResultLinkedOperationFailed:
			return fmt.Errorf("member %d has result %s, although member %d has failed", index, group[index].Result, cause)
		}
	}
	return nil
}

// cloneFor returns a model on which group can run without changing m.
func (m *model) cloneFor(group []block.Operation) *model {
	clone := *m
	clone.accounts, clone.refundable, clone.shards = maps.Clone(m.accounts), maps.Clone(m.refundable), slices.Clone(m.shards)
	clone.debitHistories, clone.diverted, clone.unrecorded = maps.Clone(m.debitHistories), maps.Clone(m.diverted), nil
	clone.orphanedRefunds = maps.Clone(m.orphanedRefunds)
	clone.records, clone.statements = map[block.Key]*record{}, map[block.AccountID][]statementLine{}
	for index := range group {
		if target := group[index].Details.Target; m.records[target] != nil {
			clone.records[target] = new(*m.records[target])
		}
	}
	for shard := range clone.shards {
		clone.shards[shard].inbox = slices.Clone(clone.shards[shard].inbox)
	}
	return &clone
}
