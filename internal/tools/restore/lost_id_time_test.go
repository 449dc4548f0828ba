package restore

import (
	"strings"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

func TestWarningNamesTheFutureDateOfALostID(t *testing.T) {
	t.Parallel()
	now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	for offset, expected := range map[time.Duration]string{-time.Hour: "as new ones are", time.Hour: "up to 2027-01-01T01:00:00Z"} {
		if actual := describeLostIDTime(block.Timestamp(now.Add(offset).UnixMicro()), now); !strings.Contains(actual, expected) {
			t.Errorf("at the offset %v the text is %q, expected %q", offset, actual, expected)
		}
	}
}
