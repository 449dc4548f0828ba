# Diagnostics that named the wrong cause

Found by a review of the known faults. Both tests failed before their fixes.

- **A starting node's error suggested `--via-proxy`.** Every failure but a refused connection got that hint. A node's own answer no longer does.
  It is recognized by its text, since a proxy's error has the same code. `TestOnlyAnErrorThatNoNodeSentSuggestsAProxy`.
- **An `api.pem` that is issued for under 30 days kept `status` failing**, since the warning period was fixed. From cluster version 4 on, a process also reports that
  certificate's lifetime, and one of up to 60 days is a problem in its last quarter. The alert keeps its 30 days. `TestShortLivedAPICertificateIsAProblemOnlyInItsLastQuarter`.
- **The API's table of errors lacked `internal`**, which RPC libraries make of a reset HTTP/2 stream. A server cannot choose the code for a broken stream, so the table now lists it.

**A copied prover stays unreported.** A prover dials nobody, and nodes dial only its registered address. A copy elsewhere exchanges no message with the cluster, so nothing
can see it, and it gets no job.
