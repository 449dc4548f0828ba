package daemon

import (
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// revocationInterval bounds the time for which a prover that has just started accepts a revoked certificate.
const revocationInterval = time.Second

// announceRevocations makes an orderer send the chain's revocations to the provers at intervals. An empty list
// still tells a prover where the orderer is.
func (d *daemon) announceRevocations() {
	eventloop.Repeat(d.loop, revocationInterval, func() bool {
		config := d.chainConfig.Load()
		for _, prover := range config.GetProvers() {
			if !prover.GetRevoked() {
				d.transport.Send(prover.GetName(), &wire.RevocationList{Revocations: config.GetCertificateRevocations(), ActiveVersion: config.GetActiveVersion()})
			}
		}
		return true
	})
}

// applyRevocations is a prover's counterpart of applyChainConfig. Empty orderers send the values of the genesis, which undo nothing.
func (d *daemon) applyRevocations(list *wire.RevocationList) {
	known := d.chainConfig.Load()
	config := proto.CloneOf(known)
	if config.ActiveVersion = max(config.GetActiveVersion(), list.GetActiveVersion()); len(list.GetRevocations()) > 0 {
		config.CertificateRevocations = list.GetRevocations()
	}
	if !proto.Equal(config, known) {
		d.applyChainConfig(config)
	}
}

// newRevocationHandler returns a prover's handler, which passes other messages to next. It applies a list once a
// majority of the orderers has sent it, so that the certificate of a replaced orderer cannot revoke the others.
func newRevocationHandler(ordererCount int, apply func(*wire.RevocationList), next wire.Handler) wire.Handler {
	var mutex sync.Mutex
	listsByOrderer := map[string]*wire.RevocationList{}
	return func(from wire.Peer, message proto.Message) bool {
		list, isList := message.(*wire.RevocationList)
		if !isList || from.Role != wire.RoleOrderer {
			return next(from, message)
		}
		mutex.Lock()
		defer mutex.Unlock()
		listsByOrderer[from.Name] = list
		equalCount := 0
		for _, other := range listsByOrderer {
			if proto.Equal(other, list) {
				equalCount++
			}
		}
		if equalCount >= chain.ComputeMajority(ordererCount) {
			apply(list)
		}
		return true
	}
}
