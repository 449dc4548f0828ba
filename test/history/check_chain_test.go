package history

import (
	"testing"

	api "github.com/pollard-pay/pollard/api/pollard/v1"
)

func TestRejectedCaptureHasTheDetailsOfAnOpenHold(t *testing.T) {
	const height = 5
	request := &api.Transfer{Kind: api.Kind_KIND_CAPTURE, From: 1, HoldId: "hold"}
	detailed := &api.Transfer{Kind: api.Kind_KIND_CAPTURE, From: 1, HoldId: "hold", To: 2, Amount: 5, Reference: "order"}
	wrongPayee := &api.Transfer{Kind: api.Kind_KIND_CAPTURE, From: 1, HoldId: "hold", To: 3, Amount: 5, Reference: "order"}
	for _, test := range []struct {
		holdHeight, endingHeight uint64
		expected                 *api.Transfer
	}{{4, 6, detailed}, {3, 4, request}, {6, 7, request}} {
		record := &Record{}
		key, hold := operationKey{1, "hold"}, &api.Transfer{Kind: api.Kind_KIND_HOLD, From: 1, To: 2, Amount: 5, Reference: "order"}
		c := &checker{record: record, model: newModel(record), outcomes: map[operationKey]*api.TransferEvent{
			key: {Status: api.Status_STATUS_FINAL, Height: test.holdHeight, Transfer: hold},
		}}
		c.model.holds[key] = &modelHold{request: hold, changes: []holdChange{{c.outcomes[key], 5}, {&api.TransferEvent{Height: test.endingHeight}, 0}}}
		for _, transfer := range []*api.Transfer{request, detailed, wrongPayee} {
			event := &api.TransferEvent{Status: api.Status_STATUS_REJECTED, Height: height, Transfer: transfer}
			if actual := c.matchesEvent(request, event); actual != (transfer == test.expected) {
				t.Errorf("in case %+v, matchesEvent returned %t for {%v}", test, actual, transfer)
			}
		}
	}
}
