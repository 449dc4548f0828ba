package nodepool

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/url"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"connectrpc.com/connect/v2/connectproto"

	"github.com/pollard-pay/pollard/internal/gateway/codec"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
)

// newHTTPTransport returns a transport on the HTTP/2 client of net/http.
func newHTTPTransport(ctx context.Context, endpoint *url.URL, options *Options) connect.Transport {
	client := &httpClient{newConnectionSet(ctx, endpoint, options, startHTTP), options.getAuthorization()}
	protocol := connecthttp.WithGRPC()
	if options.UseJSON {
		protocol = connecthttp.WithProtoJSON()
	}
	return newConnectTransport(client, endpoint, protocol)
}

func newConnectTransport(client connecthttp.HTTPClient, endpoint *url.URL, protocol connecthttp.Option) connect.Transport {
	guard := &truncationGuard{client: sizeErrorClient{singleAttemptClient{client}}}
	newTransport := func(protocol connecthttp.Option) connect.Transport {
		return connecthttp.NewTransport(guard, endpoint.String(), protocol, connecthttp.WithCodecs(codec.Binary, connectproto.NewJSONCodec()),
			connecthttp.WithCompressors(), connecthttp.WithReadMaxBytes(maxResponseBytes))
	}
	guard.preferred, guard.framed = newTransport(protocol), newTransport(connecthttp.WithGRPCWeb())
	return guard
}

// singleAttemptClient keeps net/http from replaying a request, as it would after REFUSED_STREAM. HAProxy sends that code
// also for a call that a node has received, so only the SDK may resend: it then knows that the outcome is in doubt.
type singleAttemptClient struct{ connecthttp.HTTPClient }

func (c singleAttemptClient) Do(request *http.Request) (*http.Response, error) {
	request.GetBody = nil
	request.Header.Set(rpc.ReplayHeader, rpc.ReplayNever)
	return c.HTTPClient.Do(request)
}

// sizeErrorClient makes HTTP's refusals of a request's size permanent errors. Connect reports them as unknown, which is resent.
type sizeErrorClient struct{ connecthttp.HTTPClient }

func (c sizeErrorClient) Do(request *http.Request) (*http.Response, error) {
	response, err := c.HTTPClient.Do(request)
	if err != nil || response.StatusCode != http.StatusRequestEntityTooLarge && response.StatusCode != http.StatusRequestHeaderFieldsTooLarge {
		return response, err
	}
	_ = response.Body.Close()
	return nil, connect.Errorf(connect.CodeInvalidArgument, "%s refused the size of the request with HTTP status %s", request.URL.Host, response.Status)
}

func startHTTP(ctx context.Context, socket net.Conn, endpoint *url.URL, tlsConfig *tls.Config) (*http.ClientConn, error) {
	var protocols http.Protocols
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	transport := &http.Transport{
		Protocols: &protocols, TLSClientConfig: tlsConfig, DisableCompression: true,
		DialContext: func(context.Context, string, string) (net.Conn, error) { return socket, nil },
		HTTP2:       &http.HTTP2Config{SendPingTimeout: connectionTimeout, PingTimeout: connectionTimeout},
	}
	return transport.NewClientConn(ctx, endpoint.Scheme, getAddress(endpoint))
}

type httpClient struct {
	connections   *connectionSet[*http.ClientConn]
	authorization string
}

// Do implements connecthttp.HTTPClient. It follows no redirect.
func (c *httpClient) Do(request *http.Request) (*http.Response, error) {
	reserved, err := c.connections.reserveConnection(request.Context())
	if err != nil {
		if request.Body != nil {
			_ = request.Body.Close()
		}
		return nil, err
	}
	defer reserved.release()
	request.Header.Set("Authorization", c.authorization)
	return reserved.session.RoundTrip(request)
}
