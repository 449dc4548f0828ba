# A remote `token revoke` failed while the configuration kept changing

**Found by** an independent test of the [fix for late calls](late-call-undoes-later-change.md). While a script created 12 to 17 tokens a second, a revocation
over a round trip of 150 ms failed after 31 s, and the token stayed valid. A leaked token with the `token` scope could have prevented its own revocation.

**Cause.** That fix required the whole configuration to stay unchanged for one round trip of the caller, so any faster writer won every time.

**Fix.** A call is refused only if its target (a token, a process or a setting) has changed since the version that it names. Each node keeps the version of
each target's last change in memory. After a start or a snapshot it counts all targets as changed at that version, which costs the caller one more call.

| Option, considered but not built | Why not |
| --- | --- |
| A digest of the target in the header | After `drain` and `undrain` the digest is the same again, so the late `drain` would run |
| A stored version of each target | It would need cluster version 4 |

**Cost.** Each node compares all targets at each change of the configuration. Nothing is stored.

**Tests.** `TestChangeOfAnotherTargetDelaysNoCall` and `TestGapInTheVersionsCountsAsAChange`.
