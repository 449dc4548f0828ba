package block

import (
	"bytes"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/pollard-pay/pollard/internal/platform/codec"
)

// sampleFields has a member of each type that a tagged field may have.
type sampleFields struct {
	number uint16
	flag   bool
	text   string
	id     [2]byte
}

var sampleTable = fieldSpecs[sampleFields]{
	{tag: 1, name: "number", limit: 300, kinds: paymentKinds, getPointer: func(f *sampleFields) any { return &f.number }},
	{tag: 2, name: "flag", kinds: allKinds, audience: audiencePayer, getPointer: func(f *sampleFields) any { return &f.flag }},
	{tag: 4, name: "text", limit: 3, kinds: allKinds, audience: audiencePayee, getPointer: func(f *sampleFields) any { return &f.text }},
	{tag: 5, name: "id", kinds: allKinds, audience: audiencePayee, getPointer: func(f *sampleFields) any { return &f.id }},
}.bindLayouts()

func decodeSample(data []byte, reader audience) (sampleFields, error) {
	input := codec.NewReader(data)
	fields := sampleTable.decode(input, reader)
	return fields, input.Finish()
}

// newLargestFields sets every row of fieldTable to its longest value.
func newLargestFields() (fields Fields) {
	for _, spec := range fieldTable {
		switch value := spec.getValue(&fields); value.Kind() {
		case reflect.Bool:
			value.SetBool(true)
		case reflect.String:
			value.SetString(strings.Repeat("x", int(spec.limit)))
		case reflect.Array:
			value.Bytes()[0] = 1
		default:
			value.SetUint(spec.limit)
		}
	}
	return fields
}

func TestFieldTableHasOneRowForEachMember(t *testing.T) {
	largest, memberCount := reflect.ValueOf(newLargestFields()), 0
	for _, member := range reflect.VisibleFields(largest.Type()) {
		if member.Anonymous {
			continue
		}
		memberCount++
		if largest.FieldByIndex(member.Index).IsZero() {
			t.Errorf("%s has no row in fieldTable, or its limit is 0", member.Name)
		}
	}
	if len(fieldTable) != memberCount {
		t.Errorf("fieldTable has %d rows for %d members", len(fieldTable), memberCount)
	}
	for index, spec := range fieldTable {
		if index > 0 && spec.tag <= fieldTable[index-1].tag || spec.kinds == 0 {
			t.Errorf("tag %d of %s does not ascend, or the row has no kinds", spec.tag, spec.name)
		}
		if value := spec.getValue(new(Fields)); value.CanUint() && value.OverflowUint(spec.limit) {
			t.Errorf("limit %d of %s overflows %s", spec.limit, spec.name, value.Type())
		}
	}
	if KindCount > kindMask+1 || ResultCount > hasFieldsFlag {
		t.Errorf("%d kinds or %d results overlap the flags of their byte", KindCount, ResultCount)
	}
}

func TestLargestOperationAndCreditRoundTripWithinTheirBound(t *testing.T) {
	const largest = math.MaxUint64
	reference := strings.Repeat("x", MaxReferenceBytes)
	operation := Operation{From: largest, Amount: MaxAmount, Reference: reference, Kind: KindCapture, Caller: math.MaxInt32, Details: &Details{
		ExpiresAt: largest, Legs: slices.Repeat([]Leg{{largest, MaxAmount}}, MaxLegs), Target: Key{From: largest}, Extension: Extension{Refunder: largest},
		Resolved: Resolved{Account: largest, HoldSlot: largest, HoldAmount: largest, HoldReference: reference},
	}}
	operation.Details.setFields(newLargestFields())
	decoded, err := DecodeOperations(EncodeOperations([]Operation{operation}))
	if size := len(operation.AppendEncoding(nil)); err != nil || !reflect.DeepEqual(decoded[0], operation) || size > MaxOperationBytes {
		t.Errorf("an operation of %d bytes decodes as %+v, %v", size, decoded, err)
	}
	credit := operation.NewCredit(largest, 1)
	if decoded := ReadCredits(codec.NewReader(AppendCredits(nil, []Credit{credit}))); decoded[0] != credit {
		t.Errorf("credit decodes as %+v, expected %+v", decoded[0], credit)
	}
}

func TestTaggedFieldsHaveAStableEncoding(t *testing.T) {
	transfer := Operation{ID: OperationID{1}, From: 3, To: 4, Amount: 5, Result: ResultUnknownPayee}
	plain := slices.Concat([]byte{0, 14}, transfer.ID[:], []byte{3, 4, 5, 0})
	if actual := transfer.AppendEncoding(nil); !bytes.Equal(actual, plain) {
		t.Errorf("a plain transfer is %x, expected %x", actual, plain)
	}
	transfer.Details = &Details{Resolved: Resolved{ResolvedFields: ResolvedFields{AsOfHeight: NewOptionalHeight(0), UnknownPayee: 4}}}
	tagged := slices.Concat([]byte{0, 0x40 | 14}, plain[2:], []byte{2, 1, 1, 2, 4})
	if actual := transfer.AppendEncoding(nil); !bytes.Equal(actual, tagged) {
		t.Errorf("a transfer with fields is %x, expected %x", actual, tagged)
	}
	for format, isValid := range map[Format]bool{Format4: false, Format5: true} {
		body := Body{Format: format, Salt: Salt{1}, Operations: []Operation{transfer}}
		if _, err := DecodeBody(body.Encode()); (err == nil) != isValid {
			t.Errorf("DecodeBody returned %v for a tagged field in format %s", err, format)
		}
	}
}

func TestTaggedFieldsRefuseEveryOtherEncoding(t *testing.T) {
	fields, encoded := sampleFields{300, true, "abc", [2]byte{0, 7}}, []byte{4, 1, 0xac, 2, 2, 4, 3, 'a', 'b', 'c', 5, 0, 7}
	if actual := sampleTable.appendEncoding(nil, &fields); !bytes.Equal(actual, encoded) {
		t.Errorf("encoding is %v, expected %v", actual, encoded)
	}
	if actual, err := decodeSample(encoded, audienceAudit); actual != fields || err != nil {
		t.Errorf("decode returned %+v, %v", actual, err)
	}
	for expected, data := range map[string][]byte{
		"count is 0": {0}, "tag 3 is unknown": {1, 3, 1}, "tag 6 is unknown": {1, 6}, "tag 2 is unknown, repeated": {2, 2, 2}, "tag 1 is": {2, 2, 1, 1},
		"number is encoded with the zero": {1, 1, 0}, "text is encoded with the zero": {1, 4, 0}, "id is encoded with the zero": {1, 5, 0, 0},
		"number is 301": {1, 1, 0xad, 2}, "text is 4": {1, 4, 4, 1, 1, 1, 1}, "not canonical": {1, 1, 0x81, 0}, "truncated": {2, 2},
	} {
		if _, err := decodeSample(data, audienceAudit); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("decode of %v returned %v, expected %q", data, err, expected)
		}
	}
	if _, err := decodeSample([]byte{1, 2}, audiencePayee); err == nil {
		t.Error("a credit has a field that only the payer may see")
	}
}

// TestDecodedOperationsAreCanonical changes random bytes of valid encodings.
func TestDecodedOperationsAreCanonical(t *testing.T) {
	random, acceptedCount := rand.New(rand.NewPCG(1, 5)), 0
	operations := append(newSampleBody().Operations, Operation{Details: &Details{ExpiresAt: 1}}, Operation{Details: new(Details)})
	for range 50_000 {
		operation := operations[random.IntN(len(operations))]
		if operation.Details != nil {
			operation.Details.Resolved.AsOfHeight, operation.Details.Resolved.UnknownPayee = OptionalHeight(random.IntN(2)), AccountID(random.IntN(2))
		}
		data := EncodeOperations([]Operation{operation})
		data[random.IntN(len(data))] ^= 1 << random.IntN(8)
		if decoded, err := DecodeOperations(data); err == nil {
			acceptedCount++
			if again := EncodeOperations(decoded); !bytes.Equal(again, data) {
				t.Fatalf("%x decodes, and then encodes as %x", data, again)
			}
		}
	}
	if acceptedCount == 0 {
		t.Error("no changed encoding was accepted")
	}
}

func TestValidateNamesTheTaggedField(t *testing.T) {
	for expected, fields := range map[string]sampleFields{
		"number 301 is above": {number: 301}, "text has 4 bytes": {text: "abcd"}, `text "\xff"`: {text: "\xff"}, `text "\x00"`: {text: "\x00"},
	} {
		if err := sampleTable.validate(&fields, KindTransfer); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("validate returned %v, expected %q", err, expected)
		}
	}
	freeze := Operation{ID: OperationID{1}, From: 1, Kind: KindFreeze, Details: new(Details)}
	freeze.Details.Resolved.UnknownPayee = 2
	if err := freeze.Validate(); err == nil || !strings.Contains(err.Error(), "unknown_payee does not apply to an operation of kind freeze") {
		t.Errorf("Validate returned %v", err)
	}
}

func TestOnlyRequestFieldsIdentifyARequest(t *testing.T) {
	largest := newLargestFields()
	for _, spec := range fieldTable {
		var fields Fields
		spec.getValue(&fields).Set(spec.getValue(&largest))
		operation := Operation{Details: new(Details)}
		operation.Details.setFields(fields)
		if expected := fields.RequestFields == (RequestFields{}); operation.IsSameRequest(new(Operation)) != expected {
			t.Errorf("IsSameRequest with and without %s is %t", spec.name, !expected)
		}
	}
}

func TestAudienceSelectsTheFieldsOfEvidenceAndCredits(t *testing.T) {
	row := &fieldTable[0]
	defer func(original audience) { row.audience = original }(row.audience)
	for _, row.audience = range []audience{audienceAudit, audiencePayer, audiencePayee} {
		split := Operation{Kind: KindSplit, Amount: 3, Details: &Details{Legs: []Leg{{5, 1}, {6, 2}}}}
		split.Details.Resolved.AsOfHeight = 9
		redacted := split.Redact(Format5)
		view, _, _ := redacted.ProvePayee(make([]byte, len(Salt{})), 5)
		sent := split.NewCredit(5, 1)
		reader := codec.NewReader(AppendCredits(nil, []Credit{sent}))
		credit := ReadCredits(reader)[0]
		actual := [...]bool{redacted.Details.HasFields(), view.Details.HasFields(), credit.GetDetails().Fields.AsOfHeight == 9}
		expected := [...]bool{row.audience >= audiencePayer, row.audience == audiencePayee, row.audience == audiencePayee}
		if err := reader.Finish(); actual != expected || err != nil {
			t.Errorf("with audience %d, the evidence, the payee's view and the credit have the field: %v (%v), expected %v", row.audience, err, actual, expected)
		}
	}
}
