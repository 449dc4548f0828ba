# Idle connections stopped a node whose descriptor limit had been lowered

**Found by** an independent regression test. After `prlimit` lowered a running node's limit to 512, as many idle connections made its
store fail with "too many open files", and the node exited.

**Cause.** Each listener computed its share of the descriptors once, at the start.

**Fix.** Every listener reads the limit at each accept, and closes unauthenticated connections until it is within it.

**Cost.** One `getrlimit` for each connection. A limit that is lowered below what is already open takes effect only at the next
connection, and closes no authenticated one.

**Test.** `TestLoweredLimitAppliesAtTheNextConnection`.
