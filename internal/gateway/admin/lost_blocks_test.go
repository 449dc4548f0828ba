package admin

import (
	"fmt"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/history/substitution"
	"github.com/pollard-pay/pollard/internal/ordering/forcedrecovery"
)

// A restore loses the later blocks of every shard, so it must not be the first advice for a location that is only unmounted.
func TestLostBlocksRefusalAdvisesRepairingTheLocationFirst(t *testing.T) {
	for cause, expectsMountAdvice := range map[error]bool{location.ErrNoBackup: true, location.ErrDamaged: true, substitution.ErrRefused: false} {
		err := convertSubstitutionError(t.Context(), fmt.Errorf("/mnt/history %w", cause))
		prefix, _, hasRestoreAdvice := strings.Cut(err.Error(), forcedrecovery.RestoreAdvice)
		if connect.CodeOf(err) != connect.CodeFailedPrecondition || !hasRestoreAdvice || strings.Contains(prefix, "is mounted") != expectsMountAdvice {
			t.Errorf("cause %q gave %q, expected failed_precondition and the restore advice, after a mount advice: %t", cause, err, expectsMountAdvice)
		}
	}
}
