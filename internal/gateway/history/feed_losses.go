package history

import (
	"slices"

	"google.golang.org/protobuf/types/known/timestamppb"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// mergeRecoveredCredits returns the operations of body as the feed shows them. A substitute has one for each surviving credit of a split
// or a capture, and consumers expect one event for each ID. So the first gets all the credits, and isMerged marks the others. It is
// nil unless body is a substitute.
func mergeRecoveredCredits(body *block.Body) (operations []block.Operation, isMerged []bool) {
	if body.Substitute == nil {
		return body.Operations, nil
	}
	operations, isMerged = slices.Clone(body.Operations), make([]bool, len(body.Operations))
	firstByKey := map[block.Key]*block.Operation{}
	for position := range operations {
		operation := &operations[position]
		if !operation.IsPartlyLost() {
			continue
		}
		if first := firstByKey[operation.Key()]; first != nil {
			addRecoveredCredit(first, operation)
			isMerged[position] = true
		} else {
			firstByKey[operation.Key()] = operation
		}
	}
	return operations, isMerged
}

// addRecoveredCredit adds the only leg of added to merged, which gets new Details.
func addRecoveredCredit(merged, added *block.Operation) {
	details, leg := *merged.Details, added.Details.Legs[0]
	details.Legs = slices.Clone(details.Legs)
	if index := slices.IndexFunc(details.Legs, func(other block.Leg) bool { return other.To == leg.To }); index >= 0 {
		details.Legs[index].Amount += leg.Amount
	} else {
		details.Legs = append(details.Legs, leg)
	}
	if added.Details.Refunder == leg.To {
		details.Refunder = leg.To
	}
	merged.Amount += leg.Amount
	merged.Details = &details
}

// prependLossEvent starts the events of a substitute, and those of the first block after one, with KIND_LOST_BLOCKS. The latter
// reaches a consumer that has seen the lost blocks' own events. No filter hides it.
func (l *eventList) prependLossEvent(entry *block.Entry, body *block.Body) {
	firstHeight := body.ResumedHeight
	if body.Substitute != nil {
		firstHeight = body.Substitute.FirstHeight
	} else if firstHeight == 0 {
		return
	}
	for _, event := range l.events {
		event.Position++
		if transfer := event.GetTransfer(); transfer.GetRefunder() == transfer.GetFrom() { // See block.AppendRecovered.
			transfer.Refunder = 0
		}
	}
	l.weight++
	l.events = append([]*pollardv1.TransferEvent{{
		Height: uint64(entry.Height), Time: timestamppb.New(entry.Timestamp.Time()), Status: pollardv1.Status_STATUS_FINAL,
		Transfer: &pollardv1.Transfer{Kind: pollardv1.Kind_KIND_LOST_BLOCKS},
		Loss:     &pollardv1.LossEvent{Shard: uint32(body.Shard), FirstHeight: uint64(firstHeight)},
	}}, l.events...)
}

func (l *eventList) startsWithLoss() bool { return len(l.events) > 0 && l.events[0].GetLoss() != nil }
