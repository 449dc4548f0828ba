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
	var encoded []byte
	registration, err := d.Process.LoadRegistration()
	if err == nil {
		encoded, err = proto.Marshal(registration)
	}
	if err != nil {
		d.Logger.Warn("'pollard cluster recover' will not be able to register this process", "error", err)
	}
	return forcedrecovery.Host{
		GetIdentity: func() (string, []byte) {
			id := d.transport.BuildHello().GetEnrollmentId()
			if id != registration.GetEnrollmentId() { // Another config directory has been installed since the start.
				return id, nil
			}
			return id, encoded
		},
		RefusePeers: func(record *wire.Retirements) {
			d.updateRevocations(func(sources *revocationSources) { sources.retirements = record })
		},
	}
}
