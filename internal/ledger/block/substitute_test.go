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
