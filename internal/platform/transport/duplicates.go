package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// A copy of a process has its certificate. So while the control connection to a peer is open, only the instance at its
// other end is heard under that name. See journal/duplicate-identity.md.
const (
	// duplicateProbeInterval limits the probes for one inbound connection.
	duplicateProbeInterval = time.Second
	// duplicateReportTime spans the restarts of a copy by a service manager.
	duplicateReportTime = 10 * time.Second
	// duplicateNotice, in place of an acknowledgement byte, tells the sender that it is a copy.
	duplicateNotice = 1
)

// reachedInstance is the start of a process that an outbound connection leads to.
type reachedInstance struct {
	identity
	id         uint64
	address    string
	socket     net.Conn
	helloTime  time.Time
	disconnect func(cause error)
}

// duplicateRecord describes two instances of a peer that were both running at provenAt.
type duplicateRecord struct {
	refusedID   uint64
	description string
	provenAt    time.Time
}

// ListDuplicates describes, by name, the peers of which two instances have recently run at once.
func (t *Transport) ListDuplicates() map[string]string {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	descriptions := map[string]string{}
	for name, peer := range t.peers {
		if record := peer.duplicate.Load(); record != nil && time.Since(record.provenAt) < duplicateReportTime {
			descriptions[name] = record.description
		}
	}
	return descriptions
}

func (p *peer) isProvenDuplicate(instanceID uint64) bool {
	record := p.duplicate.Load()
	return record != nil && record.refusedID == instanceID
}

// resolveInstances tells a restart from a copy. reached must have sent its Hello before inbound was accepted. If it
// answers a new handshake too, both instances ran at once, whatever the delays of the network.
func (t *Transport) resolveInstances(source *peer, inbound inboundConnection, reached *reachedInstance) {
	switch hello, err := t.fetchHello(reached.Name, reached.address); {
	case err != nil: // If reached is gone, its connection times out.
	case hello.GetInstanceId() != reached.id:
		reached.disconnect(errors.New("another instance answers at its address"))
	default:
		t.duplicateDetections.Inc()
		host, _, _ := net.SplitHostPort(inbound.connection.RemoteAddr().String())
		description := fmt.Sprintf("the one at %s is in use, and one on host %s is refused", reached.address, host)
		source.duplicate.Store(&duplicateRecord{inbound.hello.GetInstanceId(), description, time.Now()})
		// A replacement keeps running until the chain revokes its predecessor.
		if inbound.hello.GetAdvertiseAddress() == reached.address || !inbound.sender.certificate.NotBefore.After(reached.certificate.NotBefore) {
			_, _ = inbound.connection.Write([]byte{duplicateNotice}) // After an error, the sender dials again.
		}
	}
}

// fetchHello asks the named peer at address on a connection of its own.
func (t *Transport) fetchHello(name, address string) (*wire.Hello, error) {
	ctx, cancel := context.WithTimeout(t.ctx, inboundTimeout)
	defer cancel()
	config := t.newTLSConfig()
	config.ServerName = name
	connection, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	if err := t.writeHello(connection); err != nil {
		return nil, err
	}
	return t.readHello(&frameReader{source: connection})
}

// handleDuplicateNotice obeys only an orderer, so that no other role can stop a process.
func (t *Transport) handleDuplicateNotice(sender identity) {
	if sender.Role == wire.RoleOrderer && t.checkRevocation(sender) == nil {
		t.reportDuplicate(fmt.Errorf("%s reaches another running process with the identity %s: stop that one first, or issue this one its own", sender.Name, t.options.Name))
	}
}

// WatchDuplicate calls onDuplicate once, if an orderer finds that this process is a copy of a running one.
func (t *Transport) WatchDuplicate(onDuplicate func(error)) {
	context.AfterFunc(t.duplicated, func() { onDuplicate(context.Cause(t.duplicated)) })
}
