package callserver

import (
	"math/rand/v2"
)

// TunnelProtocol is the ALPN name with which a load balancer passes on the bytes of one client connection, in HTTP/1.1 or
// HTTP/2. See journal/load-balancer-tunnels.md.
const TunnelProtocol = "pollard-tunnel"

// startTunnel spreads the ages, so that the tunnels that began together do not all reconnect together.
func (c *connection) startTunnel() {
	age := c.loop.options.TunnelAge
	c.tunnelEnd = c.loop.now.Add(age + rand.N(age))
}

// endOldTunnel does what the load balancer cannot, since it parses nothing. It ends an old tunnel after its open calls, so that a
// node that was down gets its share of the connections again.
func (c *connection) endOldTunnel() {
	if c.loop.now.After(c.tunnelEnd) {
		c.drain()
	}
}
