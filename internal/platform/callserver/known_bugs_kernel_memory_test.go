package callserver

import (
	"fmt"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/pollard-pay/pollard/test/knownbug"
)

func TestKnownBugAuthenticatedPeerThatReadsNothingCannotFillTheKernelsBuffer(t *testing.T) {
	server := newTestOwner().start(t, withOtherTimeoutsLong(Options{LoopCount: 1}))
	peer, loop := server.dialWith(t, smallBufferDialer), server.loops[0]
	_, err := peer.Write([]byte("GET /large HTTP/1.1\r\nAuthorization: a\r\n\r\n"))
	requireNoError(t, err)
	var kernelBytes int
	waitUntil(t, "the response waits in the loop", func() bool {
		isStalled := make(chan bool, 1)
		loop.Post(func() {
			defer close(isStalled)
			for _, c := range loop.connections {
				if c != nil && !c.stallTime.IsZero() {
					kernelBytes, err = unix.IoctlGetInt(c.socket.descriptor, unix.SIOCOUTQ)
					isStalled <- true
				}
			}
		})
		return <-isStalled
	})
	requireNoError(t, err)
	if maxBytes := 8 * anonymousKernelBytes; kernelBytes > maxBytes {
		err = fmt.Errorf("the kernel holds %d bytes that nothing counts, expected at most %d", kernelBytes, maxBytes)
	}
	knownbug.ExpectFailure(t, "that nothing counts", err)
}
