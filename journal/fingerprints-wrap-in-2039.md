# From September 2039, a new ID can need the location

**Found by** a review of the documented limits. The duplicate check stays right, but it then waits for the location, and is refused in an outage. **This is open.**

**Cause.** A fingerprint has 31 bits of a UUIDv7's time, in units of 256 ms, which repeat after 17.4 years. A new ID then has a key below the cold boundary.

| Option, considered but not built | Why not |
| --- | --- |
| Skip the location if the ID's full time is after the cold block's | It can pay twice. A client may use an ID dated 2044 today. Its fingerprint is that of 2026, so its entry expires, and the shortcut would miss its resend |
| Give IDs from 2039 on a hashed fingerprint | It misses the same existing entries, and all later IDs would [stay on disk](random-ids-stay-on-disk.md) |
| A wider fingerprint | The right fix. It is a new format of local and exported tables, and needs one pass over all cold blocks to find the IDs that were dated ahead. A mistake there pays twice, so it should be a release's own change |

**Test.** `TestNewIDNeedsNoLocationAfterTheFingerprintsWrap` is an expected failure.
