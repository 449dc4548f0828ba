package history

import (
	"slices"
	"sync"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/types/known/timestamppb"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/gateway/convert"
	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// eventFilter selects the operations that a feed reports.
type eventFilter struct {
	includesRejected bool
	includesAll      bool
	accounts         map[block.AccountID]bool
	shards           []bool
}

func newEventFilter(request *pollardv1.WatchTransfersRequest, shardCount int) (*eventFilter, error) {
	accounts, shards := request.GetAccounts(), request.GetShards()
	if max(len(accounts), len(shards)) > admission.MaxBatchSize {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "accounts has %d elements and shards has %d, expected at most %d each",
			len(accounts), len(shards), admission.MaxBatchSize)
	}
	filter := &eventFilter{
		includesRejected: request.GetIncludeRejected(), includesAll: len(accounts)+len(shards) == 0,
		accounts: make(map[block.AccountID]bool), shards: make([]bool, shardCount),
	}
	for _, account := range accounts {
		id, err := convert.ParseAccountID("accounts element", account)
		if err != nil {
			return nil, err
		}
		filter.accounts[id] = true
	}
	for _, shard := range shards {
		if uint64(shard) >= uint64(shardCount) {
			return nil, connect.Errorf(connect.CodeInvalidArgument, "shards element %d does not exist: the chain has shards 0 to %d", shard, shardCount-1)
		}
		filter.shards[shard] = true
	}
	return filter, nil
}

// matchesOperation tests exactly the accounts that the operation's event names.
func (f *eventFilter) matchesOperation(operation *block.Operation) bool {
	if operation.Result != block.ResultOK && !f.includesRejected {
		return false
	}
	if f.includesAll || f.matchesAccount(operation.From) {
		return true
	}
	details := operation.GetDetails()
	if operation.HasFundedEscrow() {
		return f.matchesAccount(details.EscrowAccount)
	}
	if details.Stage == block.StagePayout && f.matchesAccount(details.EscrowAccount) {
		return true
	}
	payee, _ := operation.GetResolvedPayment()
	showsResolvedAccount := operation.Kind == block.KindCreateAccount || operation.Kind.ConcernsDiversion() && operation.Result == block.ResultOK
	return f.matchesAccount(payee) || f.matchesAccount(details.Counterparty) || showsResolvedAccount && f.matchesAccount(details.Resolved.Account) ||
		slices.ContainsFunc(details.Legs, func(leg block.Leg) bool { return f.matchesAccount(leg.To) })
}

func (f *eventFilter) matchesAccount(id block.AccountID) bool {
	return id != 0 && (f.accounts[id] || f.shards[id.Shard(len(f.shards))])
}

// ListAllEvents returns the feed's events for every operation of a block, with the rejected ones.
func ListAllEvents(entry *block.Entry, body *block.Body, names convert.CallerNames) []*pollardv1.TransferEvent {
	return buildEvents(entry, body, &eventFilter{includesAll: true, includesRejected: true}, names).events
}

// eventStorage is the memory of one event.
type eventStorage struct {
	event    pollardv1.TransferEvent
	transfer pollardv1.Transfer
}

// eventChunk is the unit in which feeds reuse the memory of events.
type eventChunk [16]eventStorage

var (
	// eventChunks has only zeroed chunks.
	eventChunks  = sync.Pool{New: func() any { return new(eventChunk) }}
	bodyDecoders = sync.Pool{New: func() any { return new(block.BodyDecoder) }}
)

// eventList has events with the chunks that hold them.
type eventList struct {
	events []*pollardv1.TransferEvent
	chunks []*eventChunk
	// weight is the event weight of events.
	weight int
}

// allocateStorage returns storage for at least one of count events. Fewer than fill a chunk get exactly their memory.
func (l *eventList) allocateStorage(count int) []eventStorage {
	if count < len(eventChunk{}) {
		return make([]eventStorage, count)
	}
	chunk := eventChunks.Get().(*eventChunk)
	l.chunks = append(l.chunks, chunk)
	return chunk[:]
}

func (l *eventList) appendList(other eventList) {
	l.events, l.chunks, l.weight = append(l.events, other.events...), append(l.chunks, other.chunks...), l.weight+other.weight
}

// releaseEvents empties l. Its events must have no other reference.
func (l *eventList) releaseEvents() {
	for _, chunk := range l.chunks {
		clear(chunk[:])
		eventChunks.Put(chunk)
	}
	*l = eventList{}
}

// decodeEvents is buildEvents for an encoded body.
func decodeEvents(entry *block.Entry, encodedBody []byte, filter *eventFilter, names convert.CallerNames, members *expiredMembers) (eventList, error) {
	decoder := bodyDecoders.Get().(*block.BodyDecoder)
	defer bodyDecoders.Put(decoder)
	body, err := decoder.Decode(encodedBody)
	if err != nil {
		return eventList{}, err
	}
	if filter.includesRejected {
		body = members.replaceTimeouts(body)
	}
	return buildEvents(entry, body, filter, names), nil
}

// buildEvents returns the events of a block that pass filter. They do not refer to body. Plain transfers take a constant number
// of allocations per block.
func buildEvents(entry *block.Entry, body *block.Body, filter *eventFilter, names convert.CallerNames) (list eventList) {
	operations, isMerged := mergeRecoveredCredits(body)
	positions := make([]uint32, 0, len(operations))
	for position := range operations {
		if (isMerged == nil || !isMerged[position]) && filter.matchesOperation(&operations[position]) {
			positions = append(positions, uint32(position))
		}
	}
	var ids convert.ReceiptBuilder
	ids.Reserve(0, len(positions))
	list.events = make([]*pollardv1.TransferEvent, len(positions))
	orderedAt := timestamppb.New(entry.Timestamp.Time())
	var unused []eventStorage
	for index, position := range positions {
		if len(unused) == 0 {
			unused = list.allocateStorage(len(positions) - index)
		}
		operation, event, transfer := &operations[position], &unused[0].event, &unused[0].transfer
		unused = unused[1:]
		event.Height, event.Time, event.Position, event.Transfer = uint64(entry.Height), orderedAt, position, transfer
		event.Status = pollardv1.Status_STATUS_FINAL
		if operation.Result != block.ResultOK {
			event.Status, event.Reason = pollardv1.Status_STATUS_REJECTED, operation.Result.String()
		}
		ids.FillTransfer(transfer, operation)
		event.Caller = names.GetName(operation.Caller)
		if operation.Details != nil || operation.Kind == block.KindSetCode {
			addEventDetails(event, operation)
		}
		list.events[index] = event
		list.weight += operation.GetEventWeight()
	}
	list.prependLossEvent(entry, body)
	return list
}

func addEventDetails(event *pollardv1.TransferEvent, operation *block.Operation) {
	transfer, details := event.GetTransfer(), operation.GetDetails()
	labels := operation.GetLabels()
	transfer.Code, transfer.ExternalId = uint32(labels.Code), labels.ExternalID
	event.AccountCode, event.Cause = convert.BuildControlFields(operation)
	if operation.HasFundedEscrow() {
		transfer.Kind, transfer.To, transfer.Credits = pollardv1.Kind_KIND_ESCROW, uint64(details.EscrowAccount), nil
		transfer.Refunder, transfer.Linked = 0, false
	} else if details.Stage == block.StagePayout {
		event.EscrowAccount = new(uint64(details.EscrowAccount))
	}
	switch operation.Kind {
	case block.KindCapture, block.KindVoid, block.KindExpireHold, block.KindAdjustHold:
		to, amount := operation.GetResolvedPayment()
		transfer.Reference, transfer.To, transfer.Amount = operation.GetReference(), uint64(to), amount
	case block.KindTransfer:
		transfer.Amount = operation.GetPaidAmount()
	case block.KindSetLimits:
		event.Limits = convert.BuildLimitChange(operation)
	case block.KindOverflow, block.KindReleaseOverflow, block.KindReturnOverflow:
		if operation.Result == block.ResultOK {
			transfer.Counterparty = new(uint64(details.Resolved.Account))
		}
	case block.KindCreateAccount:
		event.Account = uint64(details.Resolved.Account)
	default:
	}
}
