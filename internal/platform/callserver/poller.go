package callserver

// maxEvents bounds a batch.
const maxEvents = 512

// interest is what a poller watches a socket for. It always reports a failed socket.
type interest struct{ read, write bool }

// event says what a socket is ready for. Pollers are level-triggered.
type event struct {
	descriptor int
	// connection is set by the loop.
	connection *connection
	interest
	// isBroken means that the socket has an error, or that both directions are closed.
	isBroken bool
}
