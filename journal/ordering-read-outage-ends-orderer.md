# A long outage of reads ended a running orderer

**Found by** an independent test of the core, which failed every read of one or all orderers for 12 to 20 s. No data was lost, but each exited.

**Cause.** After 3 to 6 s the orderer moved its data aside and created an empty store. It could not read that store's new identity file either, and took this for a fatal error.
The existing tests failed only the reads of tables.

**Fix.** It waits 2 s and opens its data as at a start, until that works. A further attempt moves only the empty store aside, never the first copy, and a log that is readable again moves back.
A failed write still ends the process.

**Cost.** The orderer answers nothing while it waits.

**Test.** `TestOrderersOutlastALongReadOutage`.
