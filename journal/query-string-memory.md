# A query string was not charged to its call

**Found by** a review of the call server (call-server.md).

**Symptom.** An open call with a query string of 60,000 bytes was charged only its fixed size, so a token could hold several times its share of the node's memory.

**Cause.** Admission added up the header fields, and HTTP/2's `:path` is not among them. The pipeline is not affected: it serves only exact paths, and passes all others to net/http's handler.

**Fix.** `exchange.admitCall` charges the query string as one more header field, in served and in relayed calls. Refusing it was rejected, because a proxy may append parameters. A call without one costs one comparison more.

**Not covered.** The kernel's buffers of a caller that does not read.

**Test.** `TestQueryStringIsChargedToItsCall`.
