package daemon

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pollard-pay/pollard/internal/orderer"
	"github.com/pollard-pay/pollard/internal/proof"
)

func (d *daemon) startOrderer() (*service, error) {
	member, err := orderer.New(orderer.Options{
		Name: d.Process.Name, Loop: d.runtime.NewLoop("orderer"), Network: d.transport, FS: vfs.Default, Directory: d.DataDirectory,
		Genesis: d.Process.Genesis, Verifier: proof.NewVerifier(), OnConfig: d.applyChainConfig, Logger: d.Logger, Metrics: d.metrics,
	})
	if err != nil {
		return nil, err
	}
	member.Start()
	d.announceRevocations()
	return &service{handleMessage: member.HandleMessage, readiness: newCheckHandler(func() error {
		switch status := member.Status(); {
		case status.GetWaitingFor() != "":
			return fmt.Errorf("waiting for %s", status.GetWaitingFor())
		case status.GetLeader() == "":
			return errors.New("the ordering group has no leader")
		}
		return nil
	})}, nil
}
