package admin

import (
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// reportingModel has one replica, which is in state.
type reportingModel struct {
	*model
	state string
}

func (m *reportingModel) GetReplicaReports(_ time.Duration, done func([]*wire.ReplicaReport)) {
	done([]*wire.ReplicaReport{{Node: "node-2", State: m.state}})
}

func TestArchiveWithoutAHistoryLocationWaitsForACopy(t *testing.T) {
	m, _ := newModel(t, 1, 3, 0, 3)
	m.view.Height = 1
	reporting := &reportingModel{model: m, state: wire.ReplicaRepairing}
	service := BackupService{Admin: NewService(reporting, reporting, nil), ListEntries: func(_ block.Height, _ int, _ bool, done func([]client.ChainRecord, error)) {
		done(make([]client.ChainRecord, 1), nil)
	}}
	request := &pollardv1.SetArchiveRequest{Location: "/archive", Height: 1, ChainHash: block.Hash{}.String()}
	if _, err := service.SetArchive(t.Context(), request); connect.CodeOf(err) != connect.CodeUnavailable || !strings.Contains(err.Error(), "node-2 is repairing") {
		t.Fatalf("SetArchive during a copy returned %v, expected a refusal that names the replica", err)
	}
	reporting.state = wire.ReplicaReady
	if _, err := service.SetArchive(t.Context(), request); err != nil || m.view.Config.GetArchivedHeight() != 1 {
		t.Fatalf("SetArchive returned %v, and the archived height is %d, expected 1", err, m.view.Config.GetArchivedHeight())
	}
}
