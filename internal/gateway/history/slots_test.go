package history

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/prometheus/client_golang/prometheus/promauto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/admission"
)

func TestWorkOutsideAShardQueryAlsoWaitsForASlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, call := admission.NewController(t.Context(), 1<<30, promauto.With(nil)).NewCall(t.Context())
		err := call.Admit(admission.Token{}, admission.ClassFeed, maps.All(http.Header{}))
		ctx, cancel := context.WithCancel(ctx)
		for cancel(); err == nil; {
			_, err = admission.AcquireSlot(ctx)
		}
		errs := map[string]error{"addBlock": new(feed).addBlock(ctx, nil, nil)}
		_, errs["fillResponse"] = (&exporter{response: new(pollardv1.ExportAccountsResponse)}).fillResponse(ctx, nil)
		_, errs["listRecords"] = new(Service).listRecords(ctx, 1, 1, false)
		for name, err := range errs {
			if !errors.Is(err, context.Canceled) {
				t.Errorf("%s returned %v without a free slot, expected the cancellation of its wait", name, err)
			}
		}
	})
}
