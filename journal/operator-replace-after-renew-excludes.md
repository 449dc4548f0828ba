# `cluster replace` after a renewal excluded the replacement

**Found by** an independent test of the operator's tools. After `certificates renew`, `cluster replace` made the peers ignore a healthy
process that held exactly the certificate in its config directory.

**Cause.** The command revokes everything before the current certificate, but the process's open connections dated from the previous one. A
receiver keeps a revoked sender's connection open, so the sender never dialed again.

**Fix.** A process reconnects after its certificate has changed. Each connection waits a random 0.2 to 1 s, so that its peers do not all
miss heartbeats together. Letting the receiver close the connection was not built: a process that is really revoked would redial for ever.

**Cost.** One handshake for each connection and renewal. Messages in flight may be lost then, as with any reconnection.

**Test.** `TestRenewedCertificateOutlastsTheRevocationOfItsPredecessor`. `TestAuthorityRotationAndRollingRestartDropNothing` passes unchanged.
