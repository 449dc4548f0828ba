package history

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	api "github.com/pollard-pay/pollard/api/pollard/v1"
)

const (
	// firstAsOfVersion is the first cluster version in which every rejection has asOfHeight, and an unknown payee is rejected.
	firstAsOfVersion = 5
	// unknownPayee is never created.
	unknownPayee = math.MaxUint32
)

// crossShardReasons are the rejections whose cause another shard can remove.
var crossShardReasons = []string{"insufficient_funds", "exceeds_debt_limit", "account_not_empty", "payment_not_found", "unknown_account"}

// mayPrecedeAsOfHeight reports whether a rejection's receipt may be from before firstAsOfVersion, in a record of an upgrade.
func (c *checker) mayPrecedeAsOfHeight(receipt *api.Receipt) bool {
	return c.record.OpeningVersion < firstAsOfVersion && receipt.AsOfHeight == nil
}

// checkAsOfHeight requires that all receipts of a rejected event have one asOfHeight, at which the model shows the cause.
// knownHeight was known to be ordered before cause was sent.
func (c *checker) checkAsOfHeight(event *api.TransferEvent, cause *submission, knownHeight uint64) error {
	var first *api.Receipt
	for _, receipt := range c.receipts[getKey(event.Transfer)] {
		if receipt.Status != api.Status_STATUS_REJECTED || c.mayPrecedeAsOfHeight(receipt) {
			continue
		}
		first = cmp.Or(first, receipt)
		if receipt.AsOfHeight == nil || receipt.GetAsOfHeight() != first.GetAsOfHeight() {
			return fmt.Errorf("receipt {%v} lacks asOfHeight, or differs from {%v}", receipt, first)
		}
	}
	if first == nil {
		return nil
	}
	c.incrementCount("chain", "as_of_heights")
	switch height := first.GetAsOfHeight(); {
	case height < knownHeight || height > event.Height:
		return fmt.Errorf("asOfHeight is %d, expected at least the known height %d and at most the event's", height, knownHeight)
	case slices.Contains(crossShardReasons, event.Reason):
		return c.model.checkCauseAt(event.Reason, cause, height)
	case event.Reason != linkedFailure && height != event.Height:
		return fmt.Errorf("asOfHeight is %d, expected the event's height", height)
	}
	return nil
}

// checkSweep requires that each final receipt of a transfer with upTo has the event's amount. If that is less than requested, a read
// at its asOfHeight must show no more available.
func (c *checker) checkSweep(event *api.TransferEvent, request *api.Transfer, knownHeight uint64) error {
	paid := event.Transfer.Amount
	for _, receipt := range c.receipts[getKey(request)] {
		if receipt.Status != api.Status_STATUS_FINAL {
			continue
		}
		height := receipt.GetAsOfHeight()
		switch payer := c.model.getVersion(request.From, height); {
		case receipt.Amount == nil || receipt.GetAmount() != paid || (receipt.AsOfHeight != nil) != (paid < request.Amount):
			return fmt.Errorf("receipt {%v} lacks the amount, or an asOfHeight exactly if that is below %d", receipt, request.Amount)
		case receipt.AsOfHeight == nil:
		case height < knownHeight || height >= event.Height || c.model.limitBalance(request.From, payer.balance)-payer.held > int64(paid):
			return fmt.Errorf("asOfHeight is %d, expected one from the known height %d on with no more available; the payer then is %+v", height, knownHeight, payer)
		default:
			c.incrementCount("chain", "shortfalls")
		}
	}
	return nil
}

// checkCauseAt requires that a read at height shows why the request of cause is rejected for one of crossShardReasons.
func (m *model) checkCauseAt(reason string, cause *submission, height uint64) error {
	request := cause.request
	payer, isShown := m.getVersion(request.From, height), false
	switch reason {
	case "insufficient_funds":
		needed := int64(request.Amount) - int64(m.holds[getHoldKey(request)].getReservedAt(height))
		isShown = needed > 0 && needed > m.limitBalance(request.From, payer.balance)+int64(payer.overdraftLimit)-payer.held+cause.sumEarlierMembers(m.shardCount)
	case "account_not_empty":
		isShown = payer.balance != 0 || payer.held != 0
	case "payment_not_found":
		paymentHeight, isRefundable := m.paymentHeights[getRefundedPayment(request)]
		isShown = !isRefundable || paymentHeight > height
	case "unknown_account":
		isShown = request.To == unknownPayee
	}
	if !isShown {
		return fmt.Errorf("a read at the asOfHeight %d does not show the cause: the payer is %+v", height, payer)
	}
	return nil
}

// listEarlierMembers returns the members of the group that had run, and were undone, when s failed. The workload's groups have
// only payments. A remote member runs alone.
func (s *submission) listEarlierMembers(shardCount uint64) []*submission {
	if s.isRemote(shardCount) {
		return nil
	}
	return s.group[:max(0, slices.Index(s.group, s))]
}

// sumEarlierMembers returns what listEarlierMembers add to the balance of the payer of s.
func (s *submission) sumEarlierMembers(shardCount uint64) (change int64) {
	for _, member := range s.listEarlierMembers(shardCount) {
		for _, credit := range listCredits(member.request) {
			if credit.To == s.request.From {
				change += int64(credit.Amount)
			}
		}
		if member.request.From == s.request.From {
			change -= int64(member.request.Amount)
		}
	}
	return change
}
