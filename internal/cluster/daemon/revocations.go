package daemon

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// A prover does not follow the chain, so the orderers send it the revocations: after each change, at intervals, and when it asks.
const (
	// revocationInterval repeats a list that was lost. Even an empty one tells a prover where the orderer is.
	revocationInterval = time.Second
	// revocationRequestInterval is the interval at which a starting prover asks.
	revocationRequestInterval = 100 * time.Millisecond
)

var errRevocationsUnknown = errors.New("waiting for a majority of the orderers to send the revoked certificates, which they do once this prover is in the cluster")

// revocationAnnouncer is an orderer's side. It is safe for concurrent use, except that one goroutine at a time may call setConfig.
type revocationAnnouncer struct {
	network wire.Network
	// current is nil until the orderer has caught up with the chain, since a start from an old or empty disk lacks revocations.
	current atomic.Pointer[announcement]
}

type announcement struct {
	list    *wire.RevocationList
	provers map[string]bool
}

// setConfig announces the revocations of config to the provers that have not been sent them.
func (a *revocationAnnouncer) setConfig(config *wire.Config) {
	next := &announcement{list: chain.BuildRevocationList(config), provers: map[string]bool{}}
	for _, prover := range config.GetProvers() {
		if !prover.GetRevoked() {
			next.provers[prover.GetName()] = true
		}
	}
	previous := a.current.Swap(next)
	isChanged := previous == nil || !proto.Equal(previous.list, next.list)
	for name := range next.provers {
		if isChanged || !previous.provers[name] {
			a.network.Send(name, next.list)
		}
	}
}

func (a *revocationAnnouncer) start(loop eventloop.Loop) {
	eventloop.Repeat(loop, revocationInterval, func() bool {
		if current := a.current.Load(); current != nil {
			for name := range current.provers {
				a.network.Send(name, current.list)
			}
		}
		return true
	})
}

// observeMessage answers a prover's search for the orderers, which the previous release understands too.
func (a *revocationAnnouncer) observeMessage(from wire.Peer, message proto.Message) {
	if _, isSearch := message.(*wire.ProcessInfoRequest); !isSearch {
		return
	}
	if current := a.current.Load(); current != nil && current.provers[from.Name] {
		a.network.Send(from.Name, current.list)
	}
}

// revocationGate is a prover's side. It applies a list once a majority of the orderers has sent it, so that the certificate
// of a replaced orderer cannot revoke the others. Until the first one, it passes no node's message on. It is safe for concurrent use.
type revocationGate struct {
	ordererCount int
	apply        func(*wire.RevocationList)
	next         wire.Handler

	isOpen atomic.Bool
	mutex  sync.Mutex
	// listsByOrderer has the lists that arrived after the last applied one, so that no older ones can add up to a majority.
	listsByOrderer map[string]*wire.RevocationList
}

// handleMessage implements wire.Handler.
func (g *revocationGate) handleMessage(from wire.Peer, message proto.Message) bool {
	if list, isList := message.(*wire.RevocationList); isList && from.Role == wire.RoleOrderer {
		g.handleList(from.Name, list)
		return true
	}
	return g.isOpen.Load() && g.next(from, message)
}

func (g *revocationGate) handleList(orderer string, list *wire.RevocationList) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.listsByOrderer == nil {
		g.listsByOrderer = map[string]*wire.RevocationList{}
	}
	g.listsByOrderer[orderer] = list
	equalCount := 0
	for _, other := range g.listsByOrderer {
		if proto.Equal(other, list) {
			equalCount++
		}
	}
	if equalCount >= chain.ComputeMajority(g.ordererCount) {
		g.apply(list)
		g.listsByOrderer = nil
		g.isOpen.Store(true)
	}
}

func (g *revocationGate) checkOpen() error {
	if !g.isOpen.Load() {
		return errRevocationsUnknown
	}
	return nil
}

// startRevocationGate puts a prover's handler behind a revocationGate, and asks the orderers until that opens.
func (d *daemon) startRevocationGate(next wire.Handler) *revocationGate {
	gate := &revocationGate{ordererCount: len(d.Process.Genesis.GetConfig().GetOrderers()), apply: d.applyRevocations, next: next}
	search := func() bool {
		if gate.isOpen.Load() {
			return false
		}
		d.discovery.SearchOrderers(d.chainConfig.Load())
		return true
	}
	search()
	eventloop.Repeat(d.loop, revocationRequestInterval, search)
	return gate
}

// applyRevocations is a prover's counterpart of applyChainConfig.
func (d *daemon) applyRevocations(list *wire.RevocationList) {
	known := d.chainConfig.Load()
	// Empty orderers of the previous release send the values of the genesis, which must undo nothing.
	if list.GetActiveVersion() < known.GetActiveVersion() || !list.RequiresEnrollment() && len(list.GetRevocations()) < len(known.GetCertificateRevocations()) {
		return
	}
	config := proto.CloneOf(known)
	config.ActiveVersion, config.CertificateRevocations, config.RetiredEnrollmentIds = list.GetActiveVersion(), list.GetRevocations(), list.GetRetiredEnrollmentIds()
	if !proto.Equal(config, known) {
		d.applyChainConfig(config)
	}
	d.transport.SetRevocations(list) // config has the members of the genesis, so only list has the right UnenrolledNames.
}
