# A relayed stream stayed open after the peer had ended it

**Found by** an independent test with a slow disk.

**Symptom.** After an empty batch or a revocation, a relayed `SubmitTransfers` stream got no status while its caller kept the request open.

**Cause.** `httputil.ReverseProxy` closes the response before it copies the trailers. The HTTP/2 transport then waits for its read of the caller's body, which the proxy has wrapped so that it cannot be closed.

**Fix.** Closing the response first closes the caller's body.

**Test.** `TestRelayedStreamEndsWhenThePeerEndsIt`.
