package history

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

const (
	// connectionTimeout bounds a dial and a ping, so that a connection to a host without power is replaced.
	connectionTimeout = 5 * time.Second
	maxMessageSize    = 64 << 20
)

// mixedTransport sends each call to one endpoint through a random one of grpc-go, Connect's gRPC and JSON,
// because a node serves them with different servers and codecs.
type mixedTransport struct {
	authorization string
	httpClient    *http.Client
	channel       *grpc.ClientConn
	transports    []connect.Transport
}

func newMixedTransport(config Config, endpoint string) (*mixedTransport, error) {
	tlsConfig := &tls.Config{}
	if config.CACertificate != "" {
		tlsConfig.RootCAs = x509.NewCertPool()
		if !tlsConfig.RootCAs.AppendCertsFromPEM([]byte(config.CACertificate)) {
			return nil, errors.New("ca_certificate has no PEM certificate")
		}
	}
	channel, err := newChannel(endpoint, tlsConfig)
	if err != nil {
		return nil, fmt.Errorf("endpoint %q: %w", endpoint, err)
	}
	t := &mixedTransport{authorization: "Bearer " + config.Token, httpClient: newHTTPClient(tlsConfig), channel: channel}
	sizeLimit := connecthttp.WithReadMaxBytes(maxMessageSize)
	t.transports = []connect.Transport{
		grpcTransport{channel, t.authorization},
		connecthttp.NewTransport(t, endpoint, connecthttp.WithGRPC(), sizeLimit),
		connecthttp.NewTransport(t, endpoint, connecthttp.WithProtoJSON(), sizeLimit),
	}
	return t, nil
}

func newHTTPClient(tlsConfig *tls.Config) *http.Client {
	transport := &http.Transport{
		Protocols:           new(http.Protocols),
		DialContext:         (&net.Dialer{Timeout: connectionTimeout}).DialContext,
		TLSClientConfig:     tlsConfig,
		TLSHandshakeTimeout: connectionTimeout,
		HTTP2:               &http.HTTP2Config{SendPingTimeout: connectionTimeout, PingTimeout: connectionTimeout},
	}
	transport.Protocols.SetHTTP2(true)
	transport.Protocols.SetUnencryptedHTTP2(true)
	return &http.Client{Transport: transport}
}

func newChannel(endpoint string, tlsConfig *tls.Config) (*grpc.ClientConn, error) {
	address, err := url.Parse(endpoint)
	if err != nil {
		return nil, err
	}
	security := credentials.NewTLS(tlsConfig)
	if address.Scheme == "http" {
		security = insecure.NewCredentials()
	}
	return grpc.NewClient("passthrough:///"+address.Host, grpc.WithTransportCredentials(security), grpc.WithNoProxy(),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxMessageSize)), grpc.WithConnectParams(grpc.ConnectParams{
			Backoff: backoff.Config{BaseDelay: retryInterval, Multiplier: 1, MaxDelay: retryInterval}, MinConnectTimeout: connectionTimeout,
		}))
}

// NewClientStream implements connect.Transport.
func (t *mixedTransport) NewClientStream(ctx context.Context, spec connect.Spec) (connect.ClientStream, error) {
	return drawElement(t.transports).NewClientStream(ctx, spec)
}

// Do implements connecthttp.HTTPClient.
func (t *mixedTransport) Do(request *http.Request) (*http.Response, error) {
	request.Header.Set("Authorization", t.authorization)
	request.Header.Set("Pollard-Replay", "never")
	request.GetBody = nil // So net/http cannot replay it.
	return t.httpClient.Do(request)
}

func (t *mixedTransport) closeConnections() {
	t.httpClient.CloseIdleConnections()
	_ = t.channel.Close() // It fails only if the channel is already closed.
}

// grpcTransport makes calls with grpc-go and its standard codec. It shares no code with the SDK.
type grpcTransport struct {
	channel       *grpc.ClientConn
	authorization string
}

func (t grpcTransport) NewClientStream(ctx context.Context, spec connect.Spec) (connect.ClientStream, error) {
	ctx, cancel := context.WithCancel(metadata.AppendToOutgoingContext(ctx, "authorization", t.authorization, "pollard-replay", "never"))
	stream, err := t.channel.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, spec.Procedure)
	if err != nil {
		cancel()
		return nil, convertStatus(err)
	}
	return grpcStream{stream, cancel}, nil
}

type grpcStream struct {
	grpc.ClientStream
	cancel context.CancelFunc
}

func (s grpcStream) SendHeaders() error        { return nil }
func (s grpcStream) Send(message any) error    { return convertStatus(s.SendMsg(message)) }
func (s grpcStream) Receive(message any) error { return convertStatus(s.RecvMsg(message)) }

func (s grpcStream) Close() error {
	s.cancel()
	return nil
}

func convertStatus(err error) error {
	if err == nil || errors.Is(err, io.EOF) {
		return err
	}
	return connect.NewError(connect.Code(status.Code(err)), status.Convert(err).Message())
}
