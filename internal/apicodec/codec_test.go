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
	for index := range len(mixedRequest) {
		f.Add(mixedRequest[:index] + mixedRequest[index+1:])
		f.Add(mixedRequest[:index+1] + mixedRequest[index:])
	}
	f.Fuzz(func(t *testing.T, text string) {
		var actual, expected pollardv1.CreateTransfersRequest
		err := JSON.UnmarshalRead(t.Context(), strings.NewReader(text), &actual)
		expectedErr := protojson.Unmarshal([]byte(text), &expected)
		if (err == nil) != (expectedErr == nil) || (err == nil && !proto.Equal(&actual, &expected)) {
			t.Errorf("decoded %v with error %v, expected %v with error %v", &actual, err, &expected, expectedErr)
		}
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
	setCount := 0
	full.ProtoReflect().Range(func(protoreflect.FieldDescriptor, protoreflect.Value) bool { setCount++; return true })
	if fieldCount := full.ProtoReflect().Descriptor().Fields().Len(); setCount != fieldCount {
		t.Fatalf("the test sets %d fields of Receipt, expected all %d", setCount, fieldCount)
	}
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
