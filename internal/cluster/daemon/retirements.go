package daemon

import (
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ordering/forcedrecovery"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// revocationSources has the two sources of the transport's revocations, which different loops change.
type revocationSources struct {
	mutex       sync.Mutex
	chainList   *wire.RevocationList
	retirements *wire.Retirements
}

// updateRevocations applies change, and gives the transport the result.
func (d *daemon) updateRevocations(change func(*revocationSources)) {
	sources := &d.revocationSources
	sources.mutex.Lock()
	defer sources.mutex.Unlock()
	change(sources)
	d.transport.SetRevocations(forcedrecovery.ApplyRetirements(sources.chainList, sources.retirements))
}

// buildRecoveryHost follows loadChainConfig.
func (d *daemon) buildRecoveryHost() forcedrecovery.Host {
	host := forcedrecovery.Host{EnrollmentID: d.transport.BuildHello().GetEnrollmentId(), RefusePeers: func(record *wire.Retirements) {
		d.updateRevocations(func(sources *revocationSources) { sources.retirements = record })
	}}
	registration, err := d.Process.LoadRegistration()
	if err == nil {
		host.Registration, err = proto.Marshal(registration)
	}
	if err != nil {
		d.Logger.Warn("'pollard cluster recover' will not be able to register this process", "error", err)
	}
	return host
}
