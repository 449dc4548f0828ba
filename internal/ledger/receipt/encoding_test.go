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
