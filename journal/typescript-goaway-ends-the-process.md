# A node's planned restart ended the caller's Node.js process

**Found by** an independent test that followed a public report against the RPC library (connectrpc/connect-es, issue 1768). One of three readers exited with `Unhandled 'error' event`, in 6 of 6 rolling restarts.

**Cause.** On a GOAWAY without open streams, the library's `Http2SessionManager` destroys the connection with an error. Node.js emits that once the socket has closed. A call that starts in between makes the manager
reconnect, and remove its listener from the old connection.

**Fix.** A subclass gives each connection a permanent listener at its first request. A later library version has the fix, but needs Node.js 22, and the SDK supports 20.

**Test.** The race takes a few restarts on a real cluster. The test in `connections.test.ts` starts its call from the connection's `goaway` event, which hits the window every time.
