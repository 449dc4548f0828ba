package history

import (
	"google.golang.org/protobuf/types/known/timestamppb"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ledger/block"
)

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
