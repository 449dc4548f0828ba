package receipt

import (
	"slices"
	"testing"
)

func TestArchivedAnswersOfThePreviousReleaseAreTemporary(t *testing.T) {
	sent := []Update{
		{Index: 0, Receipt: Receipt{Status: StatusRefused, Refusal: refusalArchived, Shard: 3}},
		{Index: 1, Receipt: Receipt{Status: StatusUnknown, Refusal: refusalArchived, Shard: 3}},
	}
	expected := []Update{{Index: 0, Receipt: NewRefused(3, RefusalUnavailable)}, {Index: 1, Receipt: Receipt{Status: StatusUnknown, Shard: 3}}}
	if actual, err := DecodeUpdates(EncodeUpdates(sent)); err != nil || !slices.Equal(actual, expected) {
		t.Errorf("decoded %+v, %v, expected %+v", actual, err, expected)
	}
}
