package callserver

import (
	"io"
	"strings"
	"testing"
)

func TestWaitingCallGivesItsRequestBuffersToTheNext(t *testing.T) {
	owner := newTestOwner()
	client := owner.start(t, Options{LoopCount: 1}).dialHTTP2(t)
	var bodies []*byte
	for _, streamID := range []uint32{1, 3} {
		requireNoError(t, client.writeHeaders(streamID, "/hold", false, "x-echo", "text"))
		requireNoError(t, client.framer.WriteData(streamID, true, []byte("body")))
		held, heldBytes := receive(t, owner.held), make(chan int)
		defer held.answer()
		held.call.connection.loop.Post(func() {
			call := held.call
			bodies = append(bodies, &call.body[0])
			call.DropRequest()
			heldBytes <- cap(call.Header) + cap(call.body) + cap(call.output.storage)
		})
		requireEqual(t, "the capacity of a waiting call's buffers", receive(t, heldBytes), 0)
	}
	requireEqual(t, "the address of the second body", bodies[1], bodies[0])
}

func TestDroppedRequestThatExpectsContinueEndsItsConnection(t *testing.T) {
	c := newTestOwner().start(t, Options{}).dial(t)
	c.writeText("POST /drop HTTP/1.1\r\nContent-Length: 5\r\nExpect: 100-continue\r\n\r\n")
	responses, err := io.ReadAll(c.reader)
	requireNoError(t, err)
	requireEqual(t, "whether the refusal closes the connection", strings.Contains(string(responses), "Connection: close"), true)
}
