package history

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	api "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/platform/version"
)

// The rules of docs/linked-transfers.md. The feed does not show when a return releases a daily limit, so the workload's remote
// payers have none.

// escrow is the money of one remote member.
type escrow struct {
	event    *api.TransferEvent
	request  *api.Transfer
	deadline time.Time
	isOpen   bool
}

// isRemote reports whether the payer of s is on another shard than the first payer of its group.
func (s *submission) isRemote(shardCount uint64) bool {
	return s.group != nil && s.request.From%shardCount != s.group[0].request.From%shardCount
}

// getDebitedAccount returns the account on whose shard event happened.
func getDebitedAccount(event *api.TransferEvent) uint64 {
	return cmp.Or(event.GetEscrowAccount(), event.Transfer.From)
}

// getDecidingShard returns the shard that an ordered receipt of key must name.
func (m *model) getDecidingShard(key operationKey) uint64 {
	if funded := m.escrows[key]; funded != nil {
		return funded.event.Transfer.To % m.shardCount
	}
	return key.from % m.shardCount
}

// getFirstEvent returns the event of key on its payer's shard, or nil.
func (c *checker) getFirstEvent(key operationKey) *api.TransferEvent {
	if funded := c.model.escrows[key]; funded != nil {
		return funded.event
	}
	return c.outcomes[key]
}

// fundEscrow verifies and applies an event of KIND_ESCROW.
func (c *checker) fundEscrow(event *api.TransferEvent, executedAt time.Time) error {
	key, m := getKey(event.Transfer), c.model
	index := slices.IndexFunc(c.submissions[key], func(s *submission) bool {
		return s.isRemote(m.shardCount) && !s.hasStatus(api.Status_STATUS_REFUSED) && !s.hasStatus(api.Status_STATUS_DROPPED)
	})
	if index < 0 || c.getFirstEvent(key) != nil {
		return errors.New("its ID has run before, or no submission of a remote member accounts for it")
	}
	cause := c.submissions[key][index]
	expected := proto.CloneOf(cause.request)
	expected.Kind, expected.To, expected.Credits, expected.Refunder, expected.Linked = api.Kind_KIND_ESCROW, event.Transfer.To, nil, 0, false
	reasons := m.listRejections(cause.request, m.getVersion(key.from, event.Height), event, executedAt)
	funded := &escrow{event: event, request: cause.request, deadline: executedAt.Add(time.Minute), isOpen: true}
	if isExpired(cause.request, funded.deadline) {
		funded.deadline = cause.request.ExpiresAt.AsTime()
	}
	m.escrows[key] = funded
	m.moveMoney(event)
	if !proto.Equal(event.Transfer, expected) || expected.To%m.shardCount != cause.group[0].request.From%m.shardCount || len(reasons) > 0 {
		return fmt.Errorf("expected the move of {%v} to the first payer's shard, without the reasons %v to reject it", cause.request, reasons)
	}
	return nil
}

func isEscrowTimeout(event *api.TransferEvent) bool {
	return event.GetTransfer().GetKind() == api.Kind_KIND_CANCEL && event.Reason == "expired"
}

// mustShowExpiredMember is false only for a lookup that a node of release 5 may have answered with the record of the timeout.
func (c *checker) mustShowExpiredMember(receipt *api.Receipt) bool {
	return c.record.OpeningVersion >= version.V6 || receipt.GetTransfer().GetKind() != api.Kind_KIND_CANCEL
}

// decideEscrow verifies and applies the outcome of a member with an escrow.
func (c *checker) decideEscrow(event *api.TransferEvent, executedAt time.Time) error {
	key := getKey(event.Transfer)
	funded := c.model.escrows[key]
	if funded == nil || c.outcomes[key] != nil || event.GetEscrowAccount() != funded.event.Transfer.To {
		return errors.New("the member has no open escrow in that account")
	}
	isOverdue := !executedAt.Before(funded.deadline)
	if isEscrowTimeout(event) {
		c.outcomes[key] = event
	} else if cause := c.findCause(event); cause != nil && cause.request.Kind != api.Kind_KIND_CANCEL && !proto.Equal(cause.request, funded.request) {
		return fmt.Errorf("the escrow is that of {%v}", funded.request)
	}
	switch {
	case event.Status == api.Status_STATUS_FINAL && !isOverdue:
		funded.isOpen = false
		c.model.moveMoney(event)
	case event.Reason == linkedFailure, event.Reason == "expired" && isOverdue, event.Reason == "cancelled" && event.Transfer.Kind == api.Kind_KIND_CANCEL:
	default:
		return fmt.Errorf("the outcome has no cause at %v, with the deadline %v", executedAt, funded.deadline)
	}
	return nil
}

// returnEscrow verifies and applies an event of KIND_RETURN_ESCROW.
func (c *checker) returnEscrow(event *api.TransferEvent) error {
	transfer := event.Transfer
	key := operationKey{transfer.To, transfer.PaymentId}
	funded := c.model.escrows[key]
	c.model.moveMoney(event)
	if funded == nil || !funded.isOpen || c.outcomes[key].GetHeight() != event.Height || transfer.From != funded.event.Transfer.To || transfer.Amount != funded.request.Amount {
		return errors.New("expected the whole of an open escrow whose member this block has rejected")
	}
	funded.isOpen = false
	return nil
}

// checkEscrows requires that each escrow has been paid or returned.
func (c *checker) checkEscrows() {
	for key, funded := range c.model.escrows {
		if funded.isOpen && !c.isEscrowLeftToRestore(key) {
			c.reportViolation(RuleAtomicity, "the escrow of {%v} is still open at the closing height", funded.event)
		}
	}
}
