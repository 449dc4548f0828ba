# After a restore above a lost parent span, a shard refused every new ID

**Found by** an independent test of the restore.

**How it showed.** A location lost its oldest objects. After a repair and `restore --discard-lost-history`, which printed "New UUIDv7s work", every payment was `STATUS_UNKNOWN`.

**Cause.** The repair could not list the children of a parent span whose descriptor was lost, and gave their lost span all keys. Only a replica that keeps the cold IDs narrowed that again.

**Fix.** The snapshot's reference to the parent has the key ranges of all its descendants. The repair limits a lost span to the ranges of every intact list of spans that covers its blocks. A ledger with only UUIDv7s then needs no flag.
The restore no longer promises that new UUIDv7s work. It computes the last date that the shard refuses, and warns if that is in the future.

| Option | Verdict |
| --- | --- |
| Bound the span by the time of its last block | Rejected. A UUIDv7 may be dated any time after its block, and its resend would pay again |
| Refuse IDs that are dated far ahead | Rejected. It breaks clients, and does not cover existing blocks |

**What remains.** One lost ID that is dated in the future makes the shard refuse new UUIDv7s until that date, since only the range is known.

**Cost.** None for payments.

**Test.** `TestChildrenOfALostParentSpanRefuseNoLaterID`.
