package history

import (
	"testing"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestHoldsTokenOutlivesARestoreThatKeepsItsHeight(t *testing.T) {
	original := &chain.View{Config: &wire.Config{ActiveVersion: version.Max}}
	restored := &chain.View{Config: &wire.Config{Generations: []*wire.Generation{{Number: 3, ParentHeight: 10}}}}
	for token, isValid := range map[string]bool{
		formatHoldsToken(original, 7, 5, 10): true, formatHoldsToken(original, 7, 5, 11): false, formatHoldsToken(original, 8, 5, 10): false,
		"v1-3-7-5": true, "v1-0-7-5": false, "v1-3-7-5-": false, "v1-3-7-5x": false, "v1-3-7-0": false,
	} {
		if slot, err := decodeHoldsToken(restored.SharesHeight, &pollardv1.ListHoldsRequest{Account: 7, PageToken: token}); (err == nil && slot == 5) != isValid {
			t.Errorf("token %q gives slot %d and error %v, expected validity %t", token, slot, err, isValid)
		}
	}
}
