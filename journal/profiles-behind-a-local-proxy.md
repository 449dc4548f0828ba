# A local proxy could publish the profiles

**Found by** a review of the documented limits.

**Cause.** The monitoring port trusted every loopback caller. An HTTP/1.1 proxy on the same host that adds no header looks like one, so
anyone who reached it could read profiles and start CPU profiles and traces.

**Fix.** Profiles also need a bearer token: the SHA-256 hash of the process's `identity.pem`, which holds its key. API tokens would not do,
since provers know none, nor would a client certificate, since a loopback listener has no TLS.

**Cost.** `go tool pprof URL` no longer works directly; fetch the profile with `curl`. Metrics stay open to loopback, so that a local scrape
keeps working, and such a proxy still publishes them.

**Test.** `TestLocalCallerNeedsTheCredentialForProfiles`.
