# A renewal put a removed node back into `client.json`

**Found by** an independent test of the operator's tools. After `cluster remove`, the documented edit of `client.json` and `certificates renew`,
10 commands sent the admin token to the removed host 7 to 9 times.

**Cause.** Each command that touched certificates rebuilt the file from the directories in `config/`, and kept only its token.

**Fix.** Those commands update only `ca_certificate`, and `issue` adds or replaces only its own endpoint. A file that cannot be parsed is an error
instead of being rebuilt.

**Cost.** An endpoint that is changed in `process.yaml` must be changed in `client.json` too.

**What remains.** These commands work offline, so they still renew a removed node's directory and list it for Prometheus, and `up`, whose nodes are
on loopback, still starts and lists it. The manual now says to delete that directory.

**Test.** `TestDeletedEndpointStaysOutOfTheClientFile`.
