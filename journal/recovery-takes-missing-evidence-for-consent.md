# `cluster recover` took missing evidence for no objection

**Found by** an independent test of the core, on real processes, in five ways. Each ended with an irreversible step.

| Evidence | What the command made of it | Result |
| --- | --- | --- |
| An unmounted location | Final height 0, without a warning | Three uploaded final payments were reverted |
| A location at 250 ms a request | A timeout after 2 s, final height 0, and a warning afterwards | The same |
| A coordinator that had restarted, and so had no view | No shard to check | The only copies of a final block were revoked |
| A silent replica, with an ordering leader | A copy of every block | The same |
| No location, with `--discard-lost-blocks` and no leader | Noticed only after the forced recovery | A refusal that had revoked the nodes which it advised to bring back |

**Cause.** Each check fetched its own input inside the handler, between the steps that change things, and each had its own default for a missing one.

**Fix.** The call gathers, decides and then acts. `Survey.Decide` is a pure function.

- The shards' tips come from the log that is kept, and no longer from the coordinator's view.
- Each surviving node lists its committed block and its saved bodies. Without a view it has no replica, so it reads its closed stores during the probes. Opening, unreadable, silent and "of the previous release" are
  states of their own: the first waits, and the others refuse unless another source has the tip. Every shard with a lost host is checked, and not only those without a majority.
- The location gets half of the call's remaining time. A failure, an empty location, another chain's, and one that ends below the verified height all refuse, unless `--waive-location-check` is given. Even then it counts as a copy only of what was read.
- A silent process refuses with a leader too, as the help text always said.
- Before it forces a recovery for `--discard-lost-blocks`, the command reads the snapshots and blocks that the substitutes need.

| Option, considered but not built | Why not |
| --- | --- |
| Compare only committed numbers | Without a leader no replica commits the end of the log, so a recovery under load would be refused for good |
| Open the stores without a view | An opening seals a segment and deletes files, and needs the chain's state |
| Take the nodes' last reading of the location as a copy, as before | The location may be what is lost |
| Retire the nodes only after the substitutes are built | Building them needs an ordering leader, and a leader without the retirement can be halted by a node that returns |

**Cost.** One more round to the nodes, and a read of the newest log segments on restarted ones. Nothing on the payment path. The new fields are optional, so they need no cluster version. But if a lost node hosts a shard,
survivors of the previous release must be upgraded first. A cluster that has never uploaded needs the waiver.

**What remains.** A refusal over a lost escrow or diversion still follows a forced recovery, as does one over what a survivor has learned from a "lost" process between the survey and its fence. Both now name the retired processes.

**Tests.** `TestDecisionActsOnlyOnKnownEvidenceOrConsent` has 2,080 combinations. `TestRecoveryIsRefused` and `TestRecoveryNeedsTheLocationOrAWaiver` have the five cases. The finder's five scripts now hold.
