package receipt

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

var (
	sampleUpdates = []Update{{Index: 7, Receipt: Receipt{
		Status: StatusNotFound, Result: block.ResultExceedsPayment, Refusal: RefusalUnavailable, HoldEnding: block.KindExpireHold,
		Shard: 1, Epoch: 2, Number: 3, Height: 4, Account: 5, RetryAfter: time.Second,
	}}, {Receipt: Receipt{
		Status: StatusRejected, Result: block.ResultInsufficientFunds, Height: 4, AsOfHeight: block.NewOptionalHeight(0),
	}}}
	sampleLookups = []Lookup{{Key: block.Key{From: 9, ID: block.OperationID{1, 2}}, Epoch: 3}}
)

func TestEncodingsRoundTrip(t *testing.T) {
	if updates, err := DecodeUpdates(EncodeUpdates(sampleUpdates)); err != nil || !slices.Equal(updates, sampleUpdates) {
		t.Errorf("DecodeUpdates returned %+v, %v", updates, err)
	}
	if lookups, err := DecodeLookups(EncodeLookups(sampleLookups)); err != nil || !slices.Equal(lookups, sampleLookups) {
		t.Errorf("DecodeLookups returned %+v, %v", lookups, err)
	}
}

func TestRepeatedReceiptsRoundTripThroughAUsedBuffer(t *testing.T) {
	var expected []Update
	for index, sample := range []int{0, 0, 0, 1, 1, 0} {
		expected = append(expected, Update{Index: index, Receipt: sampleUpdates[sample].Receipt})
	}
	used := slices.Repeat([]Update{{Index: 99, Last: true, Receipt: Receipt{HasAmount: true, Amount: 5}}}, len(expected)+1)
	if updates, err := DecodeUpdatesInto(used, EncodeUpdates(expected)); err != nil || !slices.Equal(updates, expected) {
		t.Errorf("DecodeUpdatesInto returned %+v, %v", updates, err)
	}
}

func TestRejectionWithoutARecordedHeightKeepsTheEncodingOfVersion4(t *testing.T) {
	for result, expected := range map[block.Result]block.OptionalHeight{block.ResultFrozen: block.NewOptionalHeight(4), block.ResultInsufficientFunds: 0} {
		update := Update{Receipt: Receipt{Result: result}}
		update.MarkOrdered(4)
		encoded := EncodeUpdates([]Update{update})
		if !bytes.Equal(encoded, []byte{1, 0, byte(StatusRejected), byte(result), 0, 0, 0, 0, 0, 4, 0, 0}) {
			t.Errorf("%s has the encoding %v", result, encoded)
		}
		if decoded, err := DecodeUpdates(encoded); err != nil || decoded[0] != update || update.AsOfHeight != expected {
			t.Errorf("%+v is decoded as %+v, %v, expected the AsOfHeight %v in both", update, decoded, err, expected)
		}
	}
}

func FuzzDecoders(f *testing.F) {
	f.Add(EncodeUpdates(sampleUpdates))
	f.Add(EncodeLookups(sampleLookups))
	f.Fuzz(func(t *testing.T, data []byte) {
		if updates, err := DecodeUpdates(data); err == nil && !bytes.Equal(EncodeUpdates(updates), data) {
			t.Error("updates do not round-trip")
		}
		if lookups, err := DecodeLookups(data); err == nil && !bytes.Equal(EncodeLookups(lookups), data) {
			t.Error("lookups do not round-trip")
		}
	})
}
