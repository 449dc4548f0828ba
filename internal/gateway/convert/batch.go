package convert

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
)

// refusalRetryAfter is one block interval, after which some open operations have completed.
const refusalRetryAfter = 250 * time.Millisecond

// RefusalError is the gateway's refusal of an element. Any other error of a parser means "invalid".
type RefusalError struct {
	Reason, Message string
	RetryAfter      time.Duration
}

func (e *RefusalError) Error() string { return e.Message }

// NewRefusalError returns a refusal for one of the reasons that shards also give.
func NewRefusalError(refusal receipt.Refusal, message string) *RefusalError {
	err := &RefusalError{Reason: refusal.String(), Message: message}
	if refusal.IsTemporary() {
		err.RetryAfter = refusalRetryAfter
	}
	return err
}

// NewElementError turns the error of a call into the refusal of one element. It returns nil and a *RefusalError unchanged.
func NewElementError(err error) error {
	if _, isRefusal := errors.AsType[*RefusalError](err); isRefusal || err == nil {
		return err
	}
	failure, isFailure := errors.AsType[*connect.Error](err)
	if isFailure && (failure.Code() == connect.CodeInvalidArgument || failure.Code() == connect.CodeFailedPrecondition) {
		return NewRefusalError(receipt.RefusalInvalid, failure.Message())
	}
	return NewRefusalError(receipt.RefusalUnavailable, err.Error())
}

func isTemporary(err error) bool {
	refusal, isRefusal := errors.AsType[*RefusalError](err)
	return isRefusal && refusal.RetryAfter > 0
}

// Element is one member of a request's list.
type Element interface{ GetId() string }

// Batch maps the elements of a request to the operations that the node receives.
type Batch struct {
	// Keys has each operation's key, and Indexes its element's index in the request.
	Keys    []block.Key
	Indexes []uint32
	// Refusals has the receipts of all other elements, and RefusedIndexes their indexes.
	Refusals       []*pollardv1.Receipt
	RefusedIndexes []uint32
	// SuspendedShards is that of the configuration when the batch arrived. It affects only messages.
	SuspendedShards []uint32
}

// ParseBatch returns the valid elements as operations. It refuses those from admittedCount on with denial. It refuses
// linked transfers together. After a temporary refusal by parse it refuses that payer's later elements, which keeps their order.
func ParseBatch[T Element](shardCount int, elements []T, parse func(T, *block.Operation) error, admittedCount int, denial error) (Batch, []block.Operation) {
	b := Batch{Keys: make([]block.Key, 0, len(elements)), Indexes: make([]uint32, 0, len(elements))}
	operations := make([]block.Operation, len(elements))
	transfers, _ := any(elements).([]*pollardv1.Transfer)
	errs, payerRefusals := make([]error, 1), map[block.AccountID]error{}
	for first, end := 0, 0; first < len(elements); first = end {
		for end++; end < len(transfers) && transfers[end-1].GetLinked(); {
			end++
		}
		group, hasFailed := operations[len(b.Keys):][:end-first], false
		errs = errs[:0]
		for position := range group {
			err := parse(elements[first+position], &group[position])
			if err == nil {
				err = cmp.Or(group[position].Validate(), payerRefusals[group[position].From])
			}
			errs, hasFailed = append(errs, err), hasFailed || err != nil
		}
		if transfers != nil && transfers[first].GetLinked() {
			hasFailed = linkGroup(group, errs, transfers[end-1].GetLinked(), shardCount)
		}
		for position := range group {
			index, operation := first+position, &group[position]
			if !hasFailed && end <= admittedCount {
				b.Keys, b.Indexes = append(b.Keys, operation.Key()), append(b.Indexes, uint32(index))
				continue
			}
			b.Refusals = append(b.Refusals, buildRefusal(shardCount, elements[index].GetId(), operation, cmp.Or(errs[position], denial)))
			b.RefusedIndexes = append(b.RefusedIndexes, uint32(index))
			if operation.From != 0 && isTemporary(errs[position]) {
				payerRefusals[operation.From] = errs[position]
			}
			*operation = block.Operation{}
		}
	}
	return b, operations[:len(b.Keys)]
}

// RefuseBatch refuses all transfers with denial, without parsing them. The receipts have no keys, so those of one shard
// are one message. An overloaded node spends most of its refusals here.
func RefuseBatch(shardCount int, transfers []*pollardv1.Transfer, denial error) Batch {
	b := Batch{Refusals: make([]*pollardv1.Receipt, len(transfers)), RefusedIndexes: make([]uint32, len(transfers))}
	refusals := make([]*pollardv1.Receipt, shardCount)
	for index, transfer := range transfers {
		payer := block.AccountID(transfer.GetFrom())
		shard := payer.Shard(shardCount)
		if refusals[shard] == nil {
			refusals[shard] = buildRefusal(shardCount, "", &block.Operation{From: payer}, denial)
			refusals[shard].From = 0
		}
		b.Refusals[index], b.RefusedIndexes[index] = refusals[shard], uint32(index)
	}
	return b
}

const (
	linkedRefusalMessage = "a transfer that is linked to this one was refused"
	nulRefusalMessage    = "reference has the character NUL, which is not allowed"
)

// linkGroup sets the Link of each member. If the group cannot run, it sets each of errs that is nil, and returns true.
func linkGroup(group []block.Operation, errs []error, isUnterminated bool, shardCount int) (hasFailed bool) {
	var err error
	switch {
	case isUnterminated:
		err = errors.New("the last transfer of the request has linked true, but no transfer follows")
	case len(group) > block.MaxLinkedOperations:
		err = fmt.Errorf("%d transfers are linked, above the limit of %d", len(group), block.MaxLinkedOperations)
	case slices.ContainsFunc(errs, isTemporary):
		err = errs[slices.IndexFunc(errs, isTemporary)]
	case cmp.Or(errs...) != nil:
		err = NewRefusalError(receipt.RefusalLinked, linkedRefusalMessage)
	default:
		err = cmp.Or(linkMembers(group, errs, shardCount), block.ValidateGroup(group, shardCount))
	}
	for position := range group {
		errs[position] = cmp.Or(errs[position], err)
	}
	return err != nil
}

// linkMembers sets the Link of each member, and its element of errs if it is invalid then. It returns the refusal of the others, if any.
// A coordinator would find the same only after the remote members have funded their escrows.
func linkMembers(group []block.Operation, errs []error, shardCount int) error {
	hasRemoteMember := block.HasRemoteMember(group, shardCount)
	for position := range group {
		member := &group[position]
		member.Details = new(*member.GetDetails())
		member.Details.Link = block.Link{Index: uint8(position), Count: uint8(len(group))}
		errs[position] = member.Validate()
		// Only the resend of an operation from before cluster version 5 may have a NUL, and no such group has a remote member.
		if hasRemoteMember && strings.IndexByte(member.Reference, 0) >= 0 {
			errs[position] = NewRefusalError(receipt.RefusalNUL, nulRefusalMessage)
		}
	}
	if cmp.Or(errs...) != nil {
		return NewRefusalError(receipt.RefusalLinked, linkedRefusalMessage)
	}
	return nil
}

func buildRefusal(shardCount int, id string, operation *block.Operation, err error) *pollardv1.Receipt {
	refusal, isRefusal := errors.AsType[*RefusalError](err)
	if !isRefusal {
		refusal = NewRefusalError(receipt.RefusalInvalid, err.Error())
	}
	if operation.ID != (block.OperationID{}) {
		id = operation.ID.String()
	} else {
		// One string that is not UTF-8 would make the whole response undecodable.
		id = strings.ToValidUTF8(id[:min(len(id), MaxQuotedBytes)], "")
	}
	return &pollardv1.Receipt{
		Id: id, From: uint64(operation.From), Shard: uint32(operation.Shard(shardCount)), Status: pollardv1.Status_STATUS_REFUSED,
		Reason: refusal.Reason, Message: refusal.Message, RetryAfterMs: uint32(refusal.RetryAfter.Milliseconds()),
	}
}

// MergeReceipts returns the receipts of all elements in request order. answers has one for each operation.
func (b *Batch) MergeReceipts(answers []receipt.Receipt) []*pollardv1.Receipt {
	receipts := make([]*pollardv1.Receipt, len(b.Keys)+len(b.Refusals))
	var builder ReceiptBuilder
	builder.Reserve(len(b.Keys), len(b.Keys))
	for position, index := range b.Indexes {
		receipts[index] = builder.BuildReceipt(&b.Keys[position], &answers[position], false, b.SuspendedShards)
	}
	for position, index := range b.RefusedIndexes {
		receipts[index] = b.Refusals[position]
	}
	return receipts
}
