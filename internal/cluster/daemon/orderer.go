package daemon

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"

	"github.com/pollard-pay/pollard/internal/ledger/proof"
	"github.com/pollard-pay/pollard/internal/ordering/orderer"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// maxOrdererThreads is over twice what an orderer has used at any load. More threads only wake each other: see
// journal/cost-between-processes.md.
const maxOrdererThreads = 4

func (d *daemon) startOrderer() (*service, error) {
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > maxOrdererThreads {
		runtime.GOMAXPROCS(maxOrdererThreads)
	}
	announcer := &revocationAnnouncer{network: d.transport}
	member, err := orderer.New(orderer.Options{
		Name: d.Process.Name, Loop: d.runtime.NewLoop("orderer"), Network: d.transport, FS: d.diskMonitor.WrapFS(d.data), Directory: d.DataDirectory,
		Genesis: d.Process.Genesis, Verifier: proof.NewVerifier(), OnConfig: d.applyChainConfig, Logger: d.Logger, Metrics: d.metrics,
		ReadSuspendedTime: readSuspendedTime, RecoveryHost: d.buildRecoveryHost(),
		OnCurrentConfig: func(config *wire.Config) {
			d.replaceChainConfig(config)
			announcer.setConfig(config)
		},
	})
	if err != nil {
		return nil, err
	}
	member.Start()
	announcer.start(d.loop)
	handOver := func(ctx context.Context) {
		ctx, done := context.WithCancel(ctx)
		member.HandOver(done)
		<-ctx.Done()
	}
	return &service{handleMessage: member.HandleMessage, observeMessage: announcer.observeMessage, handOver: handOver, readiness: newCheckHandler(func() error {
		switch status, diskHang := member.Status(), d.describeDiskHang(); {
		case diskHang != "":
			return fmt.Errorf("the disk hangs: %s", diskHang)
		case status.GetWaitingFor() != "":
			return fmt.Errorf("waiting for %s", status.GetWaitingFor())
		case status.GetLeader() == "":
			return errors.New("the ordering group has no leader")
		}
		return nil
	})}, nil
}
