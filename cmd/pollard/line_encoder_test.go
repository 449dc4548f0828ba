package main

import (
	"bufio"
	"bytes"
	"io"
	"reflect"
	"strings"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/timestamppb"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
)

func TestEntryJSONHasEveryFieldOfTheMessage(t *testing.T) {
	entry := &pollardv1.Entry{Time: &timestamppb.Timestamp{Seconds: 1e9, Nanos: 120e6}, Kind: pollardv1.Kind_KIND_REFUND, Amount: -7}
	fields := entry.ProtoReflect().Descriptor().Fields()
	for _, text := range []string{"", "plain", "\"\\<&>\n\x7fé\u2028"} {
		for index := range fields.Len() {
			switch field := fields.Get(index); field.Kind() {
			case protoreflect.StringKind:
				entry.ProtoReflect().Set(field, protoreflect.ValueOfString(strings.Repeat(text, index)))
			case protoreflect.Uint64Kind:
				entry.ProtoReflect().Set(field, protoreflect.ValueOfUint64(uint64(len(text)*index)))
			case protoreflect.Uint32Kind:
				entry.ProtoReflect().Set(field, protoreflect.ValueOfUint32(uint32(len(text)*index)))
			default:
			}
		}
		var output bytes.Buffer
		err := (&lineEncoder{isJSON: true}).writeEntry(&output, entry)
		if expected := string(encodeJSON(convertMessage(entry.ProtoReflect()))) + "\n"; err != nil || output.String() != expected {
			t.Errorf("got %s and error %v, expected %s", &output, err, expected)
		}
	}
}

func TestEventLinesHaveEveryFieldThatIsSet(t *testing.T) {
	at := &timestamppb.Timestamp{Seconds: 1e9}
	response := &pollardv1.WatchTransfersResponse{Cursor: "c", Events: []*pollardv1.TransferEvent{{
		Height: 1, Position: 2, Time: at, Status: pollardv1.Status_STATUS_FINAL, Reason: "r", Account: 3, AccountCode: new(uint32(0)), Cause: new(uint32(4)), Caller: "n",
		Limits: &pollardv1.LimitChange{Id: "i", Account: 5, OverdraftLimit: new(uint64(0)), RemoveMaxBalance: true},
		Transfer: &pollardv1.Transfer{
			Id: "i", From: 5, To: 6, Amount: 70, Reference: "<é\n", Code: 8, ExternalId: "e", Credits: []*pollardv1.Credit{{To: 9, Amount: 10}}, ExpiresAt: at,
			HoldId: "h", PaymentId: "p", Refunder: 11, Linked: true, Force: true, Counterparty: new(uint64(12)), Kind: pollardv1.Kind_KIND_REFUND,
		},
	}}}
	const time = "2001-09-09T01:46:40.000000Z"
	for isJSON, expected := range map[bool]string{
		false: time + ` height=1 STATUS_FINAL KIND_REFUND id=i from=5 to=6 amount=70 credit=9:10 account=3 refunder=11 code=8 account_code=0 cause=4 counterparty=12 ` +
			`overdraft_limit=0 max_balance=none linked=true force=true reason="r" expires_at="` + time + `" hold_id="h" payment_id="p" reference="<é\n" ` +
			`external_id="e" caller="n" cursor="c"`,
		true: `{"height":1,"position":2,"time":"` + time + `","status":"STATUS_FINAL","reason":"r","kind":"KIND_REFUND","id":"i","from":5,"to":6,"amount":70,` +
			`"reference":"\u003cé\n","code":8,"external_id":"e","credits":[{"to":9,"amount":10}],"expires_at":"` + time + `","hold_id":"h","payment_id":"p",` +
			`"account":3,"refunder":11,"linked":true,"force":true,"counterparty":12,"overdraft_limit":0,"remove_max_balance":true,"account_code":0,"cause":4,` +
			`"caller":"n","cursor":"c"}`,
	} {
		var output strings.Builder
		err := (&eventWriter{output: bufio.NewWriter(&output), isJSON: isJSON}).writeEvents(response)
		if err != nil || output.String() != expected+"\n" {
			t.Errorf("got %s and error %v, expected %s", &output, err, expected)
		}
	}
}

func TestExportRowDoesNotDependOnThePreviousRow(t *testing.T) {
	formatLastRow := func(accounts ...client.Account) string {
		var output strings.Builder
		if err := newAccountWriter(&output, io.Discard, false).writeAccounts(accounts); err != nil {
			t.Fatal(err)
		}
		return strings.Split(output.String(), "\n")[len(accounts)]
	}
	withLimits := client.Account{HasDailyDebitLimit: true, HasMonthlyDebitLimit: true, HasDailyCreditLimit: true, HasMonthlyCreditLimit: true, HasMaxBalance: true}
	for field := range reflect.TypeFor[client.Account]().Fields() {
		account := withLimits
		switch value := reflect.ValueOf(&account).Elem().FieldByIndex(field.Index); value.Kind() {
		case reflect.Bool:
			value.SetBool(!value.Bool())
		case reflect.String:
			value.SetString("A")
		default:
			value.SetUint(1)
		}
		if actual, expected := formatLastRow(withLimits, account), formatLastRow(account); actual != expected {
			t.Errorf("after a change of %s the row is %s, expected %s", field.Name, actual, expected)
		}
	}
}
