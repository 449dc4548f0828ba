package callserver

import "golang.org/x/sys/unix"

// The limit of connections assumes that each takes little memory, but a peer can fill its buffers with several times that.
// So a loop closes unauthenticated connections above minHeldBytes once those have maxHeldBytes together.

const (
	// anonymousKernelBytes limits the output that waits in the kernel for an unauthenticated peer, which would otherwise get megabytes.
	anonymousKernelBytes = 16 << 10
	// unreadKernelBytes estimates the kernel's receive buffer of a connection that the loop no longer reads.
	unreadKernelBytes = 256 << 10
)

// limitKernelOutput applies anonymousKernelBytes, or the system's default.
func (c *connection) limitKernelOutput(isLimited bool) {
	byteCount := 0
	if isLimited {
		byteCount = anonymousKernelBytes
	}
	c.isKernelOutputLimited = isLimited
	_ = unix.SetsockoptInt(c.socket.descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, byteCount) // A system without it has no limit.
}

// limitMemory follows each change of the buffers, and may close the connection.
func (c *connection) limitMemory() {
	if c.state == stateClosed || c.slot.IsAuthenticated() {
		c.setHeldBytes(0)
		return
	}
	c.input.shrink()
	byteCount := c.input.getCapacity()
	if c.protocol != nil {
		byteCount += c.protocol.getHeaderMemory()
	}
	byteCount += c.socket.unsent.getCapacity()
	if c.isCongested() {
		byteCount += unreadKernelBytes
	}
	if byteCount <= minHeldBytes {
		byteCount = 0
	}
	c.setHeldBytes(byteCount)
	if byteCount > 0 && c.loop.heldBytes[heldBuffers] > maxHeldBytes {
		c.close()
	}
}

func (c *connection) setHeldBytes(byteCount int) {
	c.loop.heldBytes[heldBuffers] += byteCount - c.heldBytes
	c.heldBytes = byteCount
}
