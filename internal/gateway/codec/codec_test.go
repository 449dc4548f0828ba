package codec

import (
	"bytes"
	"cmp"
	"encoding/json"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
)

const mixedRequest = `{"transfers": [
	{"id": "0194f0a2-7c1e-7d3a-9b55-3f2a1c9e8d40", "from": 1, "to": "2", "amount": 250, "reference": "café"},
	{"id":"0194f0a2-7c1e-7d3a-9b55-3f2a1c9e8d41","from":1,"credits":[{"to":2,"amount":5}],"reference":"\"}\\"}
], "wait": "WAIT_ACCEPTED"}`

func TestScannerHandlesAMixedBatch(t *testing.T) {
	if !scanMessage([]byte(mixedRequest), new(pollardv1.CreateTransfersRequest)) {
		t.Error("scanMessage left the request to protojson")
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
		limits, creditCount := &Limits{MaxListSize: 100, MaxNestedCount: math.MaxInt}, 0
		inJSON, inBinary := elementCounter{limits: limits}, elementCounter{limits: limits}
		inJSON.countJSON([]byte(text))
		inBinary.countBinary(encoded, getBinaryLayout(expected.ProtoReflect().Descriptor()), false)
		for _, transfer := range expected.GetTransfers() {
			creditCount += len(transfer.GetCredits())
		}
		// An empty JSON array counts as one element.
		if err == nil && (inBinary.elementCount != len(expected.GetTransfers()) || inBinary.nestedCount != creditCount ||
			inJSON.elementCount < inBinary.elementCount || inJSON.nestedCount < creditCount) {
			t.Errorf("counted %+v in JSON and %+v in binary, expected %d and %d", inJSON, inBinary, len(expected.GetTransfers()), creditCount)
		}
	})
}

func TestOnlyValidJSONIsDecoded(t *testing.T) {
	const alphabet = `eE+-.0 ",:{}[]\`
	random := rand.New(rand.NewPCG(1, 2))
	for _, request := range []struct {
		text    string
		message proto.Message
	}{
		{mixedRequest, new(pollardv1.CreateTransfersRequest)},
		{mixedRequest, new(pollardv1.SubmitTransfersRequest)},
		{`{"ids": [1, 20], "height": 3.0}`, new(pollardv1.GetAccountsRequest)},
	} {
		for range 5000 {
			text := []byte(request.text)
			for range 1 + random.IntN(2) {
				text = slices.Insert(text, random.IntN(len(text)+1), alphabet[random.IntN(len(alphabet))])
			}
			if JSON.UnmarshalRead(t.Context(), bytes.NewReader(text), request.message) == nil && !json.Valid(text) {
				t.Errorf("decoded %s as %T, expected an error", text, request.message)
				break
			}
		}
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
	expectedErr := cmp.Or(protojson.Unmarshal([]byte(text), expected), json.Unmarshal([]byte(text), new(json.RawMessage)))
	if (err == nil) != (expectedErr == nil) || (err == nil && !proto.Equal(actual, expected)) {
		t.Errorf("decoded %v with error %v, expected %v with error %v", actual, err, expected, expectedErr)
	}
	return err
}
