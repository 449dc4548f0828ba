package location

import (
	"context"
	"testing"
	"testing/synctest"
)

func TestCancelledReaderDoesNotFailOthersOfItsKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, key := newCache(1<<10), cacheKey{name: "object"}
		firstContext, cancelFirst := context.WithCancel(t.Context())
		go func() {
			_, _ = loadCached(firstContext, c, key, func() (string, int, error) {
				<-firstContext.Done()
				return "", 0, firstContext.Err()
			})
		}()
		synctest.Wait()
		go func() {
			if value, err := loadCached(t.Context(), c, key, func() (string, int, error) { return "value", 1, nil }); value != "value" || err != nil {
				t.Errorf("the second reader got %q and error %v, expected the result of its own load", value, err)
			}
		}()
		synctest.Wait()
		cancelFirst()
		synctest.Wait()
	})
}
