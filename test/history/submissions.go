package history

import (
	"slices"

	api "github.com/pollard-pay/pollard/api/pollard/v1"
)

// operationKey is the identity of an operation.
type operationKey struct {
	from uint64
	id   string
}

func getKey(message interface {
	GetFrom() uint64
	GetId() string
}) operationKey {
	return operationKey{message.GetFrom(), message.GetId()}
}

type receiptList interface{ GetReceipts() []*api.Receipt }

func isOrdered(status api.Status) bool {
	return status == api.Status_STATUS_FINAL || status == api.Status_STATUS_REJECTED
}

func isPending(status api.Status) bool {
	return status == api.Status_STATUS_ACCEPTED || status == api.Status_STATUS_REJECTION_PENDING
}

func isInEscrow(receipt *api.Receipt) bool { return receipt.Reason == "in_escrow" }

// submission is one attempt to run one operation.
type submission struct {
	call     *Call
	request  *api.Transfer
	receipts []*api.Receipt
	hasLast  bool
	// limits is set for KIND_SET_LIMITS, and group for a member of a linked group.
	limits *api.LimitChange
	group  []*submission
	// These are 0 unless the kind has that field.
	freezeCause, accountCode uint32
}

func (s *submission) hasStatus(status api.Status) bool {
	return slices.ContainsFunc(s.receipts, func(receipt *api.Receipt) bool { return receipt.Status == status })
}

// listOperations returns the operations that a call submits, in the form in which the feed reports them.
func listOperations(call *Call) (operations []*api.Transfer) {
	appendChanges := func(kind api.Kind, changes []*api.FreezeChange) {
		for _, change := range changes {
			operations = append(operations, &api.Transfer{Kind: kind, Id: change.Id, From: change.Account})
		}
	}
	switch request := call.Request.Message.(type) {
	case interface{ GetTransfers() []*api.Transfer }:
		return request.GetTransfers()
	case *api.CancelTransfersRequest:
		for _, key := range request.Keys {
			operations = append(operations, &api.Transfer{Kind: api.Kind_KIND_CANCEL, Id: key.Id, From: key.From})
		}
	case *api.FreezeAccountsRequest:
		appendChanges(api.Kind_KIND_FREEZE, request.Changes)
	case *api.UnfreezeAccountsRequest:
		appendChanges(api.Kind_KIND_UNFREEZE, request.Changes)
	case *api.CloseAccountsRequest:
		appendChanges(api.Kind_KIND_CLOSE_ACCOUNT, request.Changes)
	case *api.SetAccountCodesRequest:
		for _, change := range request.Changes {
			operations = append(operations, &api.Transfer{Kind: api.Kind_KIND_SET_CODE, Id: change.Id, From: change.Account})
		}
	case *api.SetAccountLimitsRequest:
		for _, change := range request.Changes {
			operations = append(operations, &api.Transfer{Kind: api.Kind_KIND_SET_LIMITS, Id: change.Id, From: change.Account})
		}
	}
	return operations
}

// indexSubmissions pairs each submitted operation with its receipts.
func (c *checker) indexSubmissions() {
	streamBatches := map[uint64][]*submission{}
	for _, call := range c.record.Calls {
		if request, ok := call.Request.Message.(*api.SubmitTransfersRequest); ok {
			if streamBatches[request.BatchId] == nil {
				streamBatches[request.BatchId] = c.addBatch(call)
			}
			c.addStreamReceipts(call, streamBatches[request.BatchId])
			continue
		}
		batch := c.addBatch(call)
		if response, ok := call.Response.Message.(receiptList); ok && len(batch) > 0 && c.checkLength(call, len(response.GetReceipts()), len(batch)) {
			for index, receipt := range response.GetReceipts() {
				batch[index].receipts = []*api.Receipt{receipt}
			}
		}
	}
}

func (c *checker) addBatch(call *Call) (batch []*submission) {
	var group []*submission
	for index, request := range listOperations(call) {
		s := &submission{call: call, request: request}
		switch changes := call.Request.Message.(type) {
		case *api.SetAccountLimitsRequest:
			s.limits = changes.Changes[index]
		case *api.SetAccountCodesRequest:
			s.accountCode = changes.Changes[index].Code
		case interface{ GetChanges() []*api.FreezeChange }:
			s.freezeCause = changes.GetChanges()[index].Cause
		}
		group = append(group, s)
		if !request.Linked {
			for position := 0; position < len(group) && len(group) > 1; position++ {
				group[position].group = group
			}
			group = nil
		}
		batch = append(batch, s)
		c.submissions[getKey(request)] = append(c.submissions[getKey(request)], s)
	}
	c.batches = append(c.batches, batch)
	return batch
}

// addStreamReceipts takes one response of a stream. The workload records its regular end as an empty response.
func (c *checker) addStreamReceipts(call *Call, batch []*submission) {
	response, ok := call.Response.Message.(*api.SubmitTransfersResponse)
	if ok && len(response.Batches) == 0 && slices.ContainsFunc(batch, func(s *submission) bool { return !s.hasLast }) {
		c.reportViolation(RuleProtocol, "%v: the stream ended without an error before each transfer had its last receipt", call)
	}
	for _, part := range response.GetBatches() {
		for position, index := range part.Indexes {
			s := batch[index]
			if s.hasLast {
				c.reportViolation(RuleProtocol, "%v: receipt {%v} follows the last one", call, part.Receipts[position])
			}
			s.receipts, s.hasLast = append(s.receipts, part.Receipts[position]), part.Last[position]
		}
	}
}

func (c *checker) checkLength(call *Call, actual, expected int) bool {
	if actual != expected {
		c.reportViolation(RuleProtocol, "%v: the response has %d elements, expected %d", call, actual, expected)
	}
	return actual == expected
}
