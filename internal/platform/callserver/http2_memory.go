package callserver

import (
	"net/http"

	"golang.org/x/net/http2"
)

// The owner of the calls limits the memory of those that it admits. The server limits the others, since one HTTP/2
// connection can have thousands. A kind of them is exhausted for a connection when both its loop has maxHeldBytes and it has minHeldBytes.
const maxHeldBytes, minHeldBytes = 32 << 20, 64 << 10

type heldKind uint8

const (
	// heldAnonymous calls began on an unauthenticated connection. Above the limit, new ones are refused.
	heldAnonymous heldKind = iota
	// heldAnswered calls wait for their peer after the owner has stopped counting them. Above the limit, they are reset.
	heldAnswered
	// heldBuffers is not of calls: see connection_memory.go.
	heldBuffers
	heldKindCount
)

// heldCallBytes is what a call counts as, without its headers. An anonymous one may have the goroutine of an http.Handler.
var heldCallBytes = [heldKindCount]int{heldAnonymous: 16 << 10, heldAnswered: 4 << 10}

func (p *http2Protocol) isExhausted(kind heldKind) bool {
	return p.connection.loop.heldBytes[kind] > maxHeldBytes && p.heldBytes[kind] >= minHeldBytes
}

func (p *http2Protocol) addHeldBytes(kind heldKind, byteCount int) {
	p.heldBytes[kind] += byteCount
	p.connection.loop.heldBytes[kind] += byteCount
}

func (p *http2Protocol) holdCall(call *Call, kind heldKind) {
	call.stream.heldKind, call.stream.heldBytes = kind, heldCallBytes[kind]+call.stream.headerBytes
	p.addHeldBytes(kind, call.stream.heldBytes)
}

// getHeaderMemory counts the decoder's buffer, which keeps the size of the longest field and may have doubled.
func (p *http2Protocol) getHeaderMemory() int { return 2*p.maxBlockBytes + p.block.fieldBytes }

// hasRoomForCall applies the limits to a new stream.
func (p *http2Protocol) hasRoomForCall() bool {
	return p.callCount+p.openShedCount < p.connection.loop.options.MaxStreams && p.headerBytes <= maxOpenHeaderBytes &&
		(!p.isExhausted(heldAnonymous) || p.connection.slot.IsAuthenticated())
}

// countCall follows StartCall, which may have authenticated the connection.
func (p *http2Protocol) countCall(call *Call) {
	p.callCount++
	p.headerBytes += call.stream.headerBytes
	if !p.connection.slot.IsAuthenticated() {
		p.holdCall(call, heldAnonymous)
	}
}

// holdAnswered expects a Receiver to count a successful response until ReleaseCall, but not an error.
func (p *http2Protocol) holdAnswered(call *Call) {
	switch isSuccess := call.output.status == http.StatusOK && len(call.output.data) > 0; {
	case call.stream.heldBytes > 0, call.receiver != nil && isSuccess:
	case !p.isExhausted(heldAnswered):
		p.holdCall(call, heldAnswered)
	case call.phase == phaseEnded:
		p.resetStream(call.stream.id, http2.ErrCodeNo, nil)
	default:
		p.abortCall(call, ErrSendTimeout)
	}
}

func (p *http2Protocol) uncountCall(call *Call) {
	p.callCount--
	p.headerBytes -= call.stream.headerBytes
	p.addHeldBytes(call.stream.heldKind, -call.stream.heldBytes)
}
