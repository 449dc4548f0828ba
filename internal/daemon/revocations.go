package daemon

import (
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/eventloop"
	"github.com/pollard-pay/pollard/internal/ordering"
	"github.com/pollard-pay/pollard/internal/wire"
)

// revocationInterval bounds the time for which a prover that has just started accepts a revoked certificate.
const revocationInterval = time.Second

// announceRevocations makes an orderer send the chain's revocations to the provers at intervals.
func (d *daemon) announceRevocations() {
	eventloop.Repeat(d.loop, revocationInterval, func() bool {
		config := d.chainConfig.Load()
		for _, prover := range config.GetProvers() {
			if revocations := config.GetCertificateRevocations(); len(revocations) > 0 && !prover.GetRevoked() {
				d.transport.Send(prover.GetName(), &wire.RevocationList{Revocations: revocations})
			}
		}
		return true
	})
}

// newRevocationHandler returns a prover's handler, which passes other messages to next. It applies a list once a
// majority of the orderers has sent it, so that the certificate of a replaced orderer cannot revoke the others.
func newRevocationHandler(ordererCount int, apply func([]*wire.CertificateRevocation), next wire.Handler) wire.Handler {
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
		if equalCount >= ordering.ComputeMajority(ordererCount) {
			apply(list.GetRevocations())
		}
		return true
	}
}
