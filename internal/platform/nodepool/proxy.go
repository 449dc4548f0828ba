package nodepool

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/url"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
)

// maxIdleProxyConnections is large, since HTTP/1.1 needs a connection for each open call.
const maxIdleProxyConnections = 1024

// newProxyTransport returns a transport of the Connect protocol, which needs neither HTTP/2 nor trailers.
func newProxyTransport(ctx context.Context, endpoint *url.URL, options *Options) connect.Transport {
	transport := &http.Transport{
		DialContext: (&net.Dialer{Timeout: connectionTimeout}).DialContext, TLSHandshakeTimeout: connectionTimeout,
		ForceAttemptHTTP2: true, DisableCompression: true, MaxIdleConnsPerHost: maxIdleProxyConnections, IdleConnTimeout: 6 * connectionTimeout,
		TLSClientConfig: &tls.Config{RootCAs: options.RootCAs, MinVersion: tls.VersionTLS12, VerifyConnection: func(state tls.ConnectionState) error {
			return options.revocations.checkCertificate(state.PeerCertificates[0])
		}},
		HTTP2: &http.HTTP2Config{SendPingTimeout: connectionTimeout, PingTimeout: connectionTimeout},
	}
	context.AfterFunc(ctx, transport.CloseIdleConnections)
	encoding := connecthttp.WithSendCodec(connect.CodecNameProto)
	if options.UseJSON {
		encoding = connecthttp.WithProtoJSON()
	}
	return newConnectTransport(proxyClient{transport, options.getAuthorization()}, endpoint, encoding)
}

type proxyClient struct {
	transport     *http.Transport
	authorization string
}

// Do implements connecthttp.HTTPClient. It follows no redirect.
func (c proxyClient) Do(request *http.Request) (*http.Response, error) {
	request.Header.Set("Authorization", c.authorization)
	return c.transport.RoundTrip(request)
}
