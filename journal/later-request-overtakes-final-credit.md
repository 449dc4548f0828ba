# A limit that was lowered after a final payment diverted that payment

**Found by** an independent test of the wallet rules. A wallet got 5,000 from another shard, a read showed them, and `maxBalance` was then set to 1,000. In 18 of 20 wallets 4,000 went to the overflow account.
A lifted sanction let an earlier payment pass, and a later payment on the payee's shard took the room of an earlier one.

**Cause.** A credit is final when its block is ordered, but its payee's shard applies the limits only when it consumes it. A request that arrived in between ran first. Only rejections and closures waited for the inbox.
A block also adopted a new profile before it consumed the inbox, so the profile applied to everything that had become final during a shard's outage.

**Fix.** A request waits for a confirmed height and the credits up to it if it can change what an account keeps: a change of a code or of an incoming limit, a payment to an account of the shard with an incoming limit,
and a debit of an account with a maximum balance. A leader consumes the inbox up to the height at which it first sees new rules before it adopts them. Both are choices of the leader, so no format changes.

| Option | Verdict |
| --- | --- |
| Add these requests to `DependsOnNewCredits` | That also predicts each one's rejection, which only a failure needs |
| Consume the leader's inbox, without a confirmation | The caller's node can know of a height before the leader does |
| Record the height of each change of the rules in the configuration | It needs a new cluster version and the earlier rules. The request ends only once every shard has the rules, so a credit up to the leader's first sight of them is concurrent with it |

**Cost.** Those payments wait for one confirmation by the ordering majority, which concurrent ones share. In `BenchmarkAcceptedTransfers/WithMaxBalance` the leader's time for a transfer went from 761, 699 and 1,065 ns
to 1,628, 1,215 and 1,626 ns, on a busy machine. Without limits it was 739, 819 and 647 ns before, and 914, 837 and 636 ns after. The added latency on a cluster was not measured.

**Changed tests.** Two tests of the leader ordered a credit before the leader had seen a profile, and expected its diversion. They now let it see the profile first. Two payments of capped accounts now get their confirmation.

**Tests.** `TestFinalCreditPrecedesALaterRequest`, `TestFinalCreditsPrecedeALaterProfile`.
