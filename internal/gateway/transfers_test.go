package gateway

import (
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"reflect"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/prometheus/client_golang/prometheus/promauto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/gateway/auth"
	"github.com/pollard-pay/pollard/internal/gateway/convert"
	"github.com/pollard-pay/pollard/internal/gateway/submission"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const keyJSON = `"id": "` + testID + `", "from": 1, `

func wrapTransfer(fields string) string { return `{"transfers": [{` + fields + `}]}` }

func TestJSONReceiptPrintsZeroValues(t *testing.T) {
	_, answer := newFixture(t).postJSON(t, "transfer", "CreateTransfers",
		wrapTransfer(`"id": "`+strings.ToUpper(testID)+`", "from": 4, "to": "2", "amount": 250`))
	var actual map[string][]map[string]any
	requireNoError(t, json.Unmarshal([]byte(answer), &actual))
	expected := []map[string]any{{
		"id": testID, "from": "4", "status": "STATUS_FINAL", "reason": "", "shard": 0.0, "epoch": "1", "height": "10",
		"number": "2", "message": "", "retryAfterMs": 0.0,
	}}
	if !reflect.DeepEqual(actual["receipts"], expected) {
		t.Errorf("answer is %s, expected receipts %v", answer, expected)
	}
}

func TestMalformedRequestFailsAndNamesTheCause(t *testing.T) {
	f := newFixture(t)
	for body, expected := range map[string]string{
		wrapTransfer(keyJSON + `"to": 2, "amount": -5`):                            "amount: -5",
		wrapTransfer(keyJSON + `"to": 2, "amount": 2.5`):                           "amount: 2.5",
		wrapTransfer(keyJSON + `"to": 2, "amount": 18446744073709551616`):          "amount: 18446744073709551616",
		wrapTransfer(keyJSON + `"to": 2, "amout": 5`):                              `unknown field \"amout\"`,
		wrapTransfer(keyJSON + `"to": 2, "amount": 5, "amount": 6`):                `duplicate field \"amount\"`,
		wrapTransfer(keyJSON + `"expiresAt": "tomorrow"`):                          "tomorrow",
		`{"transfers": [{}], "wait": "SOON"}`:                                      `wait: \"SOON\"`,
		`{"transfers": [{}], "wait": 7}`:                                           "wait 7",
		`{}`:                                                                       "transfers has 0 elements",
		`{"transfers": [` + strings.Repeat("{},", admission.MaxBatchSize) + `{}]}`: "transfers has 8193 elements, expected 1 to 8192",
		strings.Repeat(" ", admission.MaxRequestBytes) + "{}":                      "4194304",
	} {
		if code, answer := f.postJSON(t, "transfer", "CreateTransfers", body); code == http.StatusOK || !strings.Contains(answer, expected) {
			t.Errorf("answer to %.100s is %d %s, expected an error with %q", body, code, answer, expected)
		}
	}
	if operations, _ := f.node.takeOperations(); len(operations) > 0 {
		t.Errorf("the node received %v, expected nothing", operations)
	}
}

func TestInvalidTransferIsRefusedAndTheOthersRun(t *testing.T) {
	f := newFixture(t)
	valid := `{"id": "` + otherID + `", "from": 5, "to": 6, "amount": 1}`
	for fields, expected := range map[string]string{
		`"id": "order-7", "from": 1, "to": 2, "amount": 1`:          `id "order-7" is not a UUID`,
		`"id": "x` + testID + `x", "from": 1, "to": 2, "amount": 1`: "is not a UUID",
		`"id": "` + testID + `", "to": 2, "amount": 1`:              "from 0",
		keyJSON + `"to": 2`:                                                                          "amount 0",
		keyJSON + `"to": 1, "amount": 1`:                                                             "to 1 is equal to from",
		keyJSON + `"to": 2, "amount": "9223372036854775808"`:                                         "amount 9223372036854775808",
		keyJSON + `"to": 2, "amount": 1, "kind": "KIND_FREEZE"`:                                      "kind KIND_FREEZE",
		keyJSON + `"to": 2, "amount": 1, "kind": 258`:                                                "kind 258",
		keyJSON + `"to": 2, "amount": 1, "holdId": "` + otherID + `"`:                                "holdId",
		keyJSON + `"to": 2, "amount": 1, "paymentId": "` + otherID + `"`:                             "paymentId",
		keyJSON + `"kind": "KIND_CAPTURE"`:                                                           `holdId "" is not a UUID`,
		keyJSON + `"amount": 3, "credits": [{"to": 2, "amount": 2}]`:                                 "amount 3 differs",
		keyJSON + `"credits": [{"to": 2, "amount": 2}, {"to": 3, "amount": "18446744073709551615"}]`: "credits[1]",
		keyJSON + `"to": 2, "amount": 1, "reference": "` + strings.Repeat("x", 513) + `"`:            "reference has 513 bytes",
		keyJSON + `"to": 2, "amount": 1, "externalId": "` + strings.Repeat("x", 129) + `"`:           "externalId",
		keyJSON + `"to": 2, "amount": 1, "code": 65536`:                                              "code 65536",
		keyJSON + `"credits": [{"to": 2}]`:                                                           "each of credits has amount 0",
	} {
		_, answer := f.postJSON(t, "admin", "CreateTransfers", `{"transfers": [{`+fields+`}, `+valid+`]}`)
		var response pollardv1.CreateTransfersResponse
		requireNoError(t, protojson.Unmarshal([]byte(answer), &response))
		requireOutcomes(t, response.GetReceipts(), "REFUSED:invalid FINAL")
		if message := response.GetReceipts()[0].GetMessage(); !strings.Contains(message, expected) {
			t.Errorf("message for %s is %q, expected it to contain %q", fields, message, expected)
		}
		id, _ := convert.ParseID("id", otherID)
		if operations, _ := f.node.takeOperations(); len(operations) != 1 || operations[0] != (block.Operation{ID: id, From: 5, To: 6, Amount: 1, Caller: 3}) {
			t.Errorf("after %s the node received %+v, expected only the valid transfer", fields, operations)
		}
	}
}

func TestEachKindBecomesItsOperation(t *testing.T) {
	f := newFixture(t)
	id, _ := convert.ParseID("id", testID)
	target, _ := convert.ParseID("id", otherID)
	for fields, expected := range map[string]block.Operation{
		`"to": 2, "amount": 5, "reference": "né"`:                   {To: 2, Amount: 5, Reference: "né"},
		`"to": 2, "amount": 5, "expiresAt": "1970-01-01T00:00:00Z"`: {To: 2, Amount: 5, Details: &block.Details{ExpiresAt: 1}},
		`"credits": [{"to": 2, "amount": 5}, {"to": 4, "amount": 1}]`: {
			Kind: block.KindSplit, Amount: 6, Details: &block.Details{Legs: []block.Leg{{To: 2, Amount: 5}, {To: 4, Amount: 1}}},
		},
		`"kind": "KIND_HOLD", "to": 2, "amount": 5, "expires_at": "1970-01-01T01:00:02+01:00"`: {
			Kind: block.KindHold, To: 2, Amount: 5, Details: &block.Details{ExpiresAt: 2_000_000},
		},
		`"kind": "KIND_CAPTURE", "holdId": "` + otherID + `"`: {Kind: block.KindCapture, Details: &block.Details{Target: block.Key{From: 1, ID: target}}},
		`"kind": "KIND_VOID", "holdId": "` + otherID + `"`:    {Kind: block.KindVoid, Details: &block.Details{Target: block.Key{From: 1, ID: target}}},
		`"kind": "KIND_REFUND", "to": 2, "amount": 5, "paymentId": "` + otherID + `"`: {
			Kind: block.KindRefund, To: 2, Amount: 5, Details: &block.Details{Target: block.Key{From: 2, ID: target}},
		},
	} {
		_, answer := f.postJSON(t, "transfer", "CreateTransfers", wrapTransfer(keyJSON+fields))
		expected.ID, expected.From = id, 1
		if operations, _ := f.node.takeOperations(); len(operations) != 1 || !operations[0].IsSameRequest(&expected) {
			t.Errorf("%s became %+v, expected %+v: %s", fields, operations, expected, answer)
		}
	}
}

func TestPublicEnumsMatchTheLedger(t *testing.T) {
	for value, name := range pollardv1.Kind_name {
		if value == int32(pollardv1.Kind_KIND_LOST_BLOCKS) { // No operation has this kind.
			continue
		}
		if expected := "KIND_" + strings.ToUpper(block.Kind(value).String()); name != expected {
			t.Errorf("kind %d is %s, expected %s", value, name, expected)
		}
	}
	for value, name := range pollardv1.Status_name {
		if expected := "STATUS_" + strings.ToUpper(receipt.Status(value).String()); name != expected {
			t.Errorf("status %d is %s, expected %s", value, name, expected)
		}
	}
}

func TestBlockedShardDoesNotWithholdOtherReceipts(t *testing.T) {
	f := newFixture(t)
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		ctx, e := f.gateway.startExchange(auth.WithCaller(ctx, &auth.Caller{Grant: auth.Grant{Scopes: auth.ScopeTransfer}}))
		requireNoError(t, e.call.Admit(admission.Token{}, admission.ClassPayment, maps.All(http.Header{})))
		response, err := submission.NewService(ctx, f.gateway.ledger, promauto.With(nil)).CreateTransfers(ctx, &pollardv1.CreateTransfersRequest{Transfers: newTransfers(1, stalledAccount, 2)})
		requireNoError(t, err)
		requireNoError(t, ctx.Err())
		e.call.End()
		f.node.resume()
		requireOutcomes(t, response.GetReceipts(), "FINAL UNKNOWN FINAL")
		if used := f.getUsedRatio(t, "submissions"); used != 0 {
			t.Errorf("%v of the capacity is in use after the late answer, expected 0", used)
		}
	})
}

func TestLookupRefusesOnlyTheInvalidKey(t *testing.T) {
	client := newFixture(t).newClient("read")
	found, err := client.GetTransfers(t.Context(), &pollardv1.GetTransfersRequest{Keys: []*pollardv1.TransferKey{{Id: "7", From: 1}, {Id: testID, From: 1, Epoch: 9}}})
	requireNoError(t, err)
	requireOutcomes(t, found.GetReceipts(), "REFUSED:invalid FINAL")
	if answer := found.GetReceipts()[1]; answer.GetEpoch() != 9 || answer.GetHoldEnding() != pollardv1.Kind_KIND_VOID {
		t.Errorf("lookup returned %v, expected epoch 9 and a voided hold", answer)
	}
}

func TestLookupOfAnotherPayerNeedsTheReadScope(t *testing.T) {
	f := newFixture(t)
	f.chain.commit(func(view *chain.View) {
		for _, token := range view.Config.GetTokens() {
			token.Payers = []*wire.AccountRange{{First: 1, Last: 1}}
		}
	})
	f.chain.catchUp()
	for token, expected := range map[string]string{"read": "FINAL FINAL", "treasury": "FINAL REFUSED:permission_denied"} {
		found, err := f.newClient(token).GetTransfers(t.Context(), &pollardv1.GetTransfersRequest{Keys: []*pollardv1.TransferKey{{Id: testID, From: 1}, {Id: testID, From: 2}}})
		requireNoError(t, err)
		requireOutcomes(t, found.GetReceipts(), expected)
	}
}

func TestCreateAccounts(t *testing.T) {
	f := newFixture(t)
	f.chain.commit(func(view *chain.View) { view.Shards[1].AccountCount++ })
	_, answer := f.postJSON(t, "transfer", "CreateAccounts", `{"accounts": [
		{"reference": "customer-1"}, {"id": "`+testID+`", "shard": 0}, {"reference": "b", "neighbor": 401},
		{"reference": "c", "neighbor": 405}, {"reference": "d", "shard": 4}, {"reference": "e", "treasury": true}, {}]}`)
	var response pollardv1.CreateAccountsResponse
	requireNoError(t, protojson.Unmarshal([]byte(answer), &response))
	requireOutcomes(t, response.GetReceipts(), "FINAL FINAL FINAL REFUSED:unknown_account REFUSED:invalid REFUSED:treasury_requires_admin REFUSED:invalid")
	// The derived ID and shard are permanent: other values would create a second account for a resent reference.
	if id, expected := response.GetReceipts()[0].GetId(), "15517595-3903-8356-b7f8-1603137172ec"; id != expected {
		t.Errorf("derived id is %s, expected %s", id, expected)
	}
	if ids, expected := response.GetIds(), []uint64{404, 404, 401, 0, 0, 0, 0}; !reflect.DeepEqual(ids, expected) {
		t.Errorf("ids are %v, expected %v", ids, expected)
	}
}
