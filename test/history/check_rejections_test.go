package history

import (
	"testing"
	"time"

	api "github.com/pollard-pay/pollard/api/pollard/v1"
)

func TestAsOfHeightMustBeRecentAndShowTheCause(t *testing.T) {
	const knownHeight = 3
	request := &api.Transfer{Id: "payment", From: 1, To: 2, Amount: 30}
	event := &api.TransferEvent{Status: api.Status_STATUS_REJECTED, Reason: "insufficient_funds", Height: 9, Transfer: request}
	for _, test := range []struct {
		asOfHeights []*uint64
		isValid     bool
	}{
		{[]*uint64{new(uint64(4)), new(uint64(4))}, true},
		{[]*uint64{new(uint64(4)), new(uint64(3))}, false},
		{[]*uint64{new(uint64(2))}, false},
		{[]*uint64{new(uint64(5))}, false},
		{[]*uint64{nil}, false},
	} {
		record := &Record{OpeningVersion: firstAsOfVersion}
		c := &checker{Verdict: &Verdict{Counts: map[string]map[string]int{}}, record: record, model: newModel(record), receipts: map[operationKey][]*api.Receipt{}}
		c.model.addVersion(request.From, 5).balance = 30
		for _, height := range test.asOfHeights {
			c.receipts[getKey(request)] = append(c.receipts[getKey(request)], &api.Receipt{Status: event.Status, AsOfHeight: height})
		}
		if err := c.checkAsOfHeight(event, &submission{request: request}, knownHeight); (err == nil) != test.isValid {
			t.Errorf("the receipts %v give the error %v, expected isValid %t", c.receipts, err, test.isValid)
		}
	}
}

func TestRefundMayMissOnlyALaterPaymentFromAnotherShard(t *testing.T) {
	const paymentHeight = 5
	for _, test := range []struct {
		payer, knownHeight uint64
		isValid            bool
	}{{2, paymentHeight - 1, true}, {2, paymentHeight, false}, {3, paymentHeight - 1, false}} {
		m, refund := newModel(&Record{ShardCount: 2}), &api.Transfer{Kind: api.Kind_KIND_REFUND, From: 1, To: test.payer, Amount: 1, PaymentId: "payment"}
		m.addVersion(refund.From, 1).balance = 10
		m.refundable[getRefundedPayment(refund)], m.paymentHeights[getRefundedPayment(refund)] = 1, paymentHeight
		event := &api.TransferEvent{Status: api.Status_STATUS_REJECTED, Reason: "payment_not_found", Height: 9, Transfer: refund}
		if err := m.checkRejection(event, &submission{request: refund}, time.Time{}, test.knownHeight); (err == nil) != test.isValid {
			t.Errorf("%+v gives the error %v", test, err)
		}
	}
}
