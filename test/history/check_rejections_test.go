package history

import (
	"testing"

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
