package postgres_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/tools/sink/sinktest"
	"github.com/pollard-pay/pollard/test/knownbug"
)

func TestKnownBugUnknownAccountIsNotNegative(t *testing.T) {
	t.Parallel()
	server, events := sinktest.StartPostgres(t), sinktest.NewPayments(1, 1)
	events[0].Status, events[0].Reason, events[0].Transfer.To = pollardv1.Status_STATUS_REJECTED, "unknown_account", math.MaxUint64
	session, _ := sinktest.OpenSession(t, server.NewDestination(t))
	sinktest.RequireNoError(t, session.Commit(t.Context(), sinktest.NewTransaction(events...)))
	var err error
	accounts, expected := server.QueryTexts(t, "SELECT to_account::text FROM pollard_events"), fmt.Sprint(uint64(math.MaxUint64))
	if !slices.Equal(accounts, []string{expected}) {
		err = fmt.Errorf("to_account is %s, expected %s", strings.Join(accounts, ", "), expected)
	}
	knownbug.ExpectFailure(t, "to_account is -1,", err)
}
