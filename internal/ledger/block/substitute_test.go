package block

import "testing"

func TestOnlyTheSamePaymentFromANewerAccountRepeatsALostPayersDebit(t *testing.T) {
	transfer := Operation{ID: OperationID{1}, From: 10, To: 1, Amount: 30}
	split := Operation{Kind: KindSplit, ID: OperationID{1}, From: 10, Amount: 35, Details: &Details{Legs: []Leg{{To: 2, Amount: 5}, {To: 1, Amount: 30}}}}
	for _, original := range []Operation{transfer, split} {
		recovered := AppendRecovered(nil, new(original.NewCredit(1, 30)))[0]
		for name, test := range map[string]struct {
			change   func(*Operation)
			expected bool
		}{
			"a newer payer":  {func(*Operation) {}, true},
			"an older payer": {func(request *Operation) { request.From = 8 }, false},
			"another ID":     {func(request *Operation) { request.ID[0]++ }, false},
			"another payee":  {func(request *Operation) { request.To, request.Details = 3, &Details{Legs: []Leg{{To: 3, Amount: 30}}} }, false},
			"a cancellation": {func(request *Operation) { request.Kind = KindCancel }, false},
		} {
			request := original
			request.From = 12
			test.change(&request)
			if actual := recovered.IsRepeatedBy(&request); actual != test.expected {
				t.Errorf("for a %s with %s, IsRepeatedBy is %t, expected %t", original.Kind, name, actual, test.expected)
			}
		}
	}
}

func TestLostPayersEscrowCaptureAndHoldAreRepeatedOnlyByTheirResends(t *testing.T) {
	member := Operation{ID: OperationID{1}, From: 10, To: 1, Amount: 30, Details: new(Details)}
	funding, resent := member.WithStage(StageEscrow, 1, GroupHash{1}, 4), member.WithStage(StageEscrow, 1, GroupHash{2}, 4)
	hold := Operation{Kind: KindHold, ID: OperationID{2}, From: 10, To: 1, Amount: 30}
	capture := Operation{Kind: KindCapture, ID: OperationID{3}, From: 10, Amount: 30, Details: &Details{Target: hold.Key(), Resolved: Resolved{SendsTarget: true}}}
	keptEscrow := AppendRecovered(nil, new(funding.NewCredit(funding.Details.EscrowAccount, 30)))[0]
	keptCapture := AppendRecovered(nil, new(capture.NewCredit(1, 30)))[0]
	largerEscrow, otherCapture, otherHold := resent, capture, hold
	largerEscrow.Amount, otherCapture.Details, otherHold.ID = 31, &Details{Target: Key{ID: OperationID{4}}}, capture.ID
	for name, test := range map[string]struct {
		isRepeatedBy func(*Operation) bool
		request      Operation
		expected     bool
	}{
		"the escrow with a new group hash": {keptEscrow.IsRepeatedBy, resent, true},
		"a larger escrow":                  {keptEscrow.IsRepeatedBy, largerEscrow, false},
		"another coordinator's escrow":     {keptEscrow.IsRepeatedBy, member.WithStage(StageEscrow, 3, GroupHash{2}, 4), false},
		"a payment without an escrow":      {keptEscrow.IsRepeatedBy, member, false},
		"the capture":                      {keptCapture.IsRepeatedBy, capture, true},
		"a capture of another hold":        {keptCapture.IsRepeatedBy, otherCapture, false},
		"the hold":                         {keptCapture.IsHoldRepeatedBy, hold, true},
		"another hold":                     {keptCapture.IsHoldRepeatedBy, otherHold, false},
	} {
		for payer, expected := range map[AccountID]bool{6: false, 14: test.expected} {
			test.request.From = payer
			if actual := test.isRepeatedBy(&test.request); actual != expected {
				t.Errorf("%s from account %d is a repetition: %t, expected %t", name, payer, actual, expected)
			}
		}
	}
}
