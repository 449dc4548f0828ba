package transport

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"

	"github.com/pollard-pay/pollard/internal/cluster/pki"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// alertNoApplicationProtocol is a TLS server's answer if it knows none of the client's ALPN names (RFC 7301).
const alertNoApplicationProtocol tls.AlertError = 120

// versionMismatchError means that a peer and this process have no cluster version in common.
type versionMismatchError struct {
	// Hello is nil if the peer's release predates cluster versions.
	Hello *wire.Hello
	Local version.Range
	// UnsupportedVersion, if not 0, is the newest version that either process knows to be active. It is below Local.Min.
	UnsupportedVersion uint32
}

func (e *versionMismatchError) Error() string {
	if e.Hello == nil {
		return fmt.Sprintf("it runs a release from before cluster version 3, expected one with %s", e.Local)
	}
	if e.UnsupportedVersion != 0 {
		return fmt.Sprintf("it runs release %s in cluster version %d, which this release cannot run: finish that upgrade first, or start every process on this release",
			e.Hello.GetRelease(), e.UnsupportedVersion)
	}
	return fmt.Sprintf("it runs release %s with %s, expected one with %s", e.Hello.GetRelease(), getVersions(e.Hello), e.Local)
}

func isVersionMismatch(err error) bool { return errors.As(err, new(*versionMismatchError)) }

// GetExclusionError returns nil unless the last connection to a peer failed for its versions or for an expired, untrusted or revoked certificate.
func (t *Transport) GetExclusionError(name string) error {
	if err := t.getPeer(name).lastError.Load(); err != nil &&
		(isVersionMismatch(*err) || errors.Is(*err, pki.ErrRevoked) ||
			errors.As(*err, new(x509.CertificateInvalidError)) || errors.As(*err, new(x509.UnknownAuthorityError))) {
		return *err
	}
	return nil
}

// SetActiveVersion refuses peers that cannot run in the given cluster version. It also applies to open connections.
func (t *Transport) SetActiveVersion(active uint32) { t.activeVersion.Store(active) }

// BuildHello returns the description of this process that its peers receive.
func (t *Transport) BuildHello() *wire.Hello {
	versions := t.getVersions()
	certificate, _ := t.options.GetCredentials()
	return &wire.Hello{
		ChainId: t.options.ChainID[:], AdvertiseAddress: t.options.AdvertiseAddress, InstanceId: t.instanceID,
		Release: version.GetRelease(), MinVersion: versions.Min, MaxVersion: versions.Max, EnrollmentId: pki.GetEnrollmentID(certificate.Leaf),
	}
}

func (t *Transport) getVersions() version.Range {
	return version.Range{Min: max(t.options.Versions.Min, t.activeVersion.Load()), Max: t.options.Versions.Max}
}

func getVersions(hello *wire.Hello) version.Range {
	return version.Range{Min: hello.GetMinVersion(), Max: hello.GetMaxVersion()}
}

func (t *Transport) writeHello(connection net.Conn) error {
	frame, err := appendFrame(nil, t.BuildHello())
	if err == nil {
		_, err = connection.Write(frame)
	}
	return err
}

func (t *Transport) readHello(frames *frameReader) (*wire.Hello, error) {
	message, err := frames.readMessage()
	if err != nil {
		return nil, fmt.Errorf("read the first message: %w", err)
	}
	hello, _ := message.(*wire.Hello)
	if !bytes.Equal(hello.GetChainId(), t.options.ChainID[:]) {
		return nil, fmt.Errorf("it belongs to chain %x, but this process to chain %s", hello.GetChainId(), t.options.ChainID)
	}
	return hello, nil
}

func (t *Transport) checkVersions(hello *wire.Hello) error {
	if local := t.getVersions(); !local.Overlaps(getVersions(hello)) {
		return &versionMismatchError{Hello: hello, Local: local}
	}
	// Such a peer would continue a version that this release cannot run, or this process would end that version alone.
	if active, oldest := t.activeVersion.Load(), t.options.Versions.Min; active != 0 && active < oldest && hello.GetMinVersion() < oldest {
		return &versionMismatchError{Hello: hello, Local: t.getVersions(), UnsupportedVersion: active}
	}
	return nil
}

// isProtocolRefusal compares texts, because crypto/tls does not export the type of a received alert.
func isProtocolRefusal(err error) bool {
	remote, isRemote := errors.AsType[*net.OpError](err)
	return isRemote && remote.Err.Error() == alertNoApplicationProtocol.Error()
}
