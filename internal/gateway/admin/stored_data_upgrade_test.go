package admin

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestUpgradeRequiresReadableArchivesAndReferences(t *testing.T) {
	errRead := errors.New("the read has failed")
	for _, test := range []struct {
		archivedHeight     uint64
		history            *wire.HistoryConfig
		isWaived           bool
		obstacle, expected string
		err                error
	}{
		{expected: "<nil>"},
		{archivedHeight: 9, expected: "set-history --location /archive"},
		{archivedHeight: 9, history: &wire.HistoryConfig{VerifiedHeight: 8}, expected: "has reached height 8"},
		{archivedHeight: 9, history: &wire.HistoryConfig{VerifiedHeight: 9}, expected: "<nil>"},
		{archivedHeight: 9, isWaived: true, err: errRead, expected: "<nil>"},
		{archivedHeight: 9, isWaived: true, obstacle: "load-references", expected: "load-references"},
		{isWaived: true, err: errRead, expected: errRead.Error()},
	} {
		service := &Service{FindReferenceObstacle: func(context.Context) (string, error) { return test.obstacle, test.err }}
		err := service.runActivationSteps(t.Context(), []activationStep{(*Service).checkStoredData}, &activation{
			request: &pollardv1.FinishUpgradeRequest{WaiveArchive: test.isWaived},
			config:  &wire.Config{ArchiveLocation: "/archive", ArchivedHeight: test.archivedHeight, History: test.history},
		})
		if !strings.Contains(fmt.Sprint(err), test.expected) {
			t.Errorf("%+v gives %v", test, err)
		}
	}
}
