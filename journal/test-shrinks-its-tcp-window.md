# A test deadlocked its own TCP connection

**Found by** CI, in which `TestAnonymousPeerThatReadsNothingCannotFillTheKernelsBuffer` timed out once with the race detector. With 40 copies at a time, about 25 of them hung within 200 runs.

**Cause.** The client set its receive buffer to 4 KiB after the handshake, which had advertised 64 KiB. It then dropped what the server had sent into that window.
`ss` showed the client in the persist state with 314 KB unsent, and the server retransmitting with an empty receive queue. So the server had read everything, and the client had discarded its window updates.
The pings that the test waits for never arrived. The product was not at fault.

**Fix.** The buffer is set before the handshake. The load, the timeout and the assertion are unchanged, and the test still fails without `TCP_NOTSENT_LOWAT`.

**Not changed.** `TestAnonymousConnectionsTogetherTakeBoundedMemory` shrinks its buffers in the same way. Its writes have a deadline, so it cannot hang, but some of its connections may send less than intended.
