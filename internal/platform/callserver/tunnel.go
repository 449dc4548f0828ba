package callserver

import (
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/pollard-pay/pollard/internal/platform/rpc"
)

// TunnelProtocol is the ALPN name with which a load balancer passes on the bytes of one client connection, in HTTP/1.1 or
// HTTP/2. See journal/load-balancer-tunnels.md.
const TunnelProtocol = "pollard-tunnel"

var replayField = Field{Name: strings.ToLower(rpc.ReplayHeader), Value: rpc.ReplayPossible}

// startTunnel spreads the ages, so that the tunnels that began together do not all reconnect together.
func (c *connection) startTunnel() {
	age := c.loop.options.TunnelAge
	c.tunnelEnd = c.loop.now.Add(age + rand.N(age))
}

// prepareTunneledCall does what the load balancer cannot, since it parses nothing. It marks the call as a possible replay: the
// client's library may have sent it through an earlier connection, to another node. And it ends an old tunnel after its
// open calls, so that a node that was down gets its share of the connections again.
func (c *connection) prepareTunneledCall(call *Call) {
	index := slices.IndexFunc(call.Header, func(field Field) bool { return field.Name == replayField.Name })
	if index < 0 {
		call.Header = append(call.Header, replayField)
	} else if call.Header[index].Value != rpc.ReplayNever {
		call.Header[index] = replayField
	}
	if c.loop.now.After(c.tunnelEnd) {
		c.drain()
	}
}
