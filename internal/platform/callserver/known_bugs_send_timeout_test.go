package callserver

import (
	"fmt"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/pollard-pay/pollard/test/knownbug"
)

// The client reads a part after each interval, for six times SendTimeout in all.
func TestKnownBugSteadyReaderOutlastsTheSendTimeout(t *testing.T) {
	t.Parallel()
	const sendTimeout, interval, partBytes = 5 * shortTimeout, 10 * time.Millisecond, 100
	server := newTestOwner().start(t, withOtherTimeoutsLong(Options{SendTimeout: sendTimeout}))
	c := server.dialHTTP2(t, http2.Setting{ID: http2.SettingInitialWindowSize, Val: partBytes})
	requireNoError(t, c.writeHeaders(1, "/large", true))
	var err error
	for partCount := 0; err == nil && partCount < int(6*sendTimeout/interval); {
		switch frame := readFrame[http2.Frame](c).(type) {
		case *http2.DataFrame:
			partCount++
			time.Sleep(interval)
			requireNoError(t, c.framer.WriteWindowUpdate(1, partBytes))
		case *http2.RSTStreamFrame:
			err = fmt.Errorf("the stream was reset with %s after %d parts, expected further data", frame.ErrCode, partCount)
		}
	}
	knownbug.ExpectFailure(t, "reset with INTERNAL_ERROR", err)
}
