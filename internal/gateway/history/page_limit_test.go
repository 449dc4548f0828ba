package history

import (
	"maps"
	"math"
	"net/http"
	"testing"

	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pollard-pay/pollard/internal/gateway/admission"
)

func TestPageTakesAFewSecondsOfTheRateLimit(t *testing.T) {
	for rateLimit, expected := range map[uint64]uint32{0: 8192, 1: 5, 100: 500, 2000: 8192, math.MaxUint64: 8192} {
		ctx, call := admission.NewController(t.Context(), 1<<30, promauto.With(nil)).NewCall(t.Context())
		if err := call.Admit(admission.Token{RateLimit: rateLimit}, admission.ClassHistory, maps.All(http.Header{})); err != nil {
			t.Fatal(err)
		}
		if limit, err := resolvePageLimit(ctx, 8192, 100, 8192); err != nil || limit != expected {
			t.Errorf("at a rate limit of %d, the page limit is %d with error %v, expected %d", rateLimit, limit, err, expected)
		}
		call.End()
	}
}
