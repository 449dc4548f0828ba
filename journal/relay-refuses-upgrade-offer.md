# A relaying node failed each call that offered `Upgrade: h2c`

**Found by** an independent test with a slow disk.

**Symptom.** `curl --http2` and Java's default client offer that upgrade on `http://`. A healthy node ignores it, and a relaying one answered 503.

**Cause.** `httputil.ReverseProxy` passes an upgrade on, and the relay's HTTP/2 transport refuses those headers.

**Fix.** The relay removes `Connection` and `Upgrade`. Serving such calls locally was rejected: the node relays because it is slow.

**Test.** `TestSlowNodeRelaysACallThatOffersAnUpgrade`.
