package apicodec

import (
	"bytes"
	"encoding/json"
	"math"
	"reflect"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/timestamppb"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
)

const mixedRequest = `{"transfers": [
	{"id": "0194f0a2-7c1e-7d3a-9b55-3f2a1c9e8d40", "from": 1, "to": "2", "amount": 250, "reference": "café"},
	{"id":"0194f0a2-7c1e-7d3a-9b55-3f2a1c9e8d41","from":1,"credits":[{"to":2,"amount":5}],"reference":"\"}\\"}
], "wait": "WAIT_ACCEPTED"}`

func TestScannerHandlesAMixedBatch(t *testing.T) {
	if !scanRequest(mixedRequest, new(pollardv1.CreateTransfersRequest)) {
		t.Error("scanRequest left the request to protojson")
	}
}

func FuzzJSONRequestMatchesProtojson(f *testing.F) {
	for _, amount := range []string{
		`250`, `0`, `025`, `-1`, `+1`, `2.5`, `2.0`, `2e2`, `"2e2"`, `" 2"`, `"2 "`, `"2`, `""`, `null`, `2 5`, `2,`, `2, "amount": 3`,
		`9999999999999999999`, `18446744073709551615`, `18446744073709551616`, `2, "total": 3`, "\f2",
	} {
		f.Add(strings.Replace(mixedRequest, "250", amount, 1))
	}
	addMutations(f, mixedRequest)
	f.Fuzz(func(t *testing.T, text string) {
		var actual, expected pollardv1.CreateTransfersRequest
		err := compareDecoders(t, text, &actual, &expected)
		encoded, _ := proto.Marshal(&expected)
		if count := len(expected.GetTransfers()); err == nil && (countObjects([]byte(text)) != count || countFields(encoded) != count) {
			t.Errorf("counted %d objects and %d fields, expected %d", countObjects([]byte(text)), countFields(encoded), count)
		}
	})
}

func TestJSONReceiptsMatchProtojson(t *testing.T) {
	full := &pollardv1.Receipt{
		Id: "a", From: math.MaxUint64, Status: pollardv1.Status_STATUS_FINAL, Reason: "é", Shard: math.MaxUint32, Epoch: 2, Height: 3,
		Number: 4, Message: "\"\\\n\x00<", RetryAfterMs: 5, Account: new(uint64(6)), HoldEnding: new(pollardv1.Kind_KIND_VOID),
	}
	requireAllFields(t, full)
	for _, message := range []proto.Message{
		&pollardv1.CreateTransfersResponse{Receipts: []*pollardv1.Receipt{full, {}, {Status: 99}}}, &pollardv1.GetTransfersResponse{},
	} {
		var encoded bytes.Buffer
		if err := JSON.MarshalWrite(t.Context(), &encoded, message); err != nil {
			t.Fatal(err)
		}
		reference := protojson.MarshalOptions{EmitDefaultValues: true}.Format(message)
		var actual, expected any
		if json.Unmarshal(encoded.Bytes(), &actual) != nil || json.Unmarshal([]byte(reference), &expected) != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("encoded %s, expected %s", &encoded, reference)
		}
	}
}

func FuzzJSONResponseMatchesProtojson(f *testing.F) {
	text := string(appendReceiptsJSON(nil, []*pollardv1.Receipt{{}, {
		Id: "a", From: 1, Status: pollardv1.Status_STATUS_REFUSED, Reason: "é", Shard: math.MaxUint32, Epoch: 2, Height: 3, Number: 4,
		Message: "b", RetryAfterMs: 5,
	}}))
	if !scanResponse(text, new(pollardv1.CreateTransfersResponse)) {
		f.Error("scanResponse left the response to protojson")
	}
	addMutations(f, text)
	f.Fuzz(func(t *testing.T, text string) {
		_ = compareDecoders(t, text, new(pollardv1.CreateTransfersResponse), new(pollardv1.CreateTransfersResponse))
	})
}

func TestClientJSONIgnoresUnknownFields(t *testing.T) {
	var response pollardv1.CreateTransfersResponse
	err := ClientJSON.UnmarshalRead(t.Context(), strings.NewReader(`{"receipts":[{"newField":1,"height":"7"}]}`), &response)
	if err != nil || len(response.GetReceipts()) != 1 || response.GetReceipts()[0].GetHeight() != 7 {
		t.Errorf("decoded %v with error %v, expected one receipt at height 7", &response, err)
	}
}

func TestJSONRequestKeepsEachField(t *testing.T) {
	full := &pollardv1.Transfer{
		Id: "a", From: math.MaxUint64, To: 2, Amount: 3, Reference: "\"é\n", Kind: pollardv1.Kind_KIND_HOLD,
		ExpiresAt: &timestamppb.Timestamp{Seconds: 4}, Credits: []*pollardv1.Credit{{To: 5}}, HoldId: "b", PaymentId: "c",
	}
	requireAllFields(t, full)
	expected := &pollardv1.CreateTransfersRequest{Wait: pollardv1.Wait_WAIT_ACCEPTED}
	for field, value := range full.ProtoReflect().Range {
		transfer := new(pollardv1.Transfer)
		transfer.ProtoReflect().Set(field, value)
		expected.Transfers = append(expected.Transfers, transfer)
	}
	var encoded bytes.Buffer
	var actual pollardv1.CreateTransfersRequest
	if ClientJSON.MarshalWrite(t.Context(), &encoded, expected) != nil || protojson.Unmarshal(encoded.Bytes(), &actual) != nil ||
		!proto.Equal(&actual, expected) {
		t.Errorf("encoded %s, expected %v", &encoded, expected)
	}
}

// addMutations adds text as a seed, also with each byte removed and with each byte repeated.
func addMutations(f *testing.F, text string) {
	f.Add(text)
	for index := range len(text) {
		f.Add(text[:index] + text[index+1:])
		f.Add(text[:index+1] + text[index:])
	}
}

// compareDecoders decodes text into actual with JSON and into expected with protojson, and returns the former's error.
func compareDecoders(t *testing.T, text string, actual, expected proto.Message) error {
	t.Helper()
	err := JSON.UnmarshalRead(t.Context(), strings.NewReader(text), actual)
	expectedErr := protojson.Unmarshal([]byte(text), expected)
	if (err == nil) != (expectedErr == nil) || (err == nil && !proto.Equal(actual, expected)) {
		t.Errorf("decoded %v with error %v, expected %v with error %v", actual, err, expected, expectedErr)
	}
	return err
}

func requireAllFields(t *testing.T, message proto.Message) {
	t.Helper()
	setCount := 0
	message.ProtoReflect().Range(func(protoreflect.FieldDescriptor, protoreflect.Value) bool { setCount++; return true })
	if fieldCount := message.ProtoReflect().Descriptor().Fields().Len(); setCount != fieldCount {
		t.Fatalf("the test sets %d fields of %T, expected all %d", setCount, message, fieldCount)
	}
}
