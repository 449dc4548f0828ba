# Replacing running nodes under their own names revoked the last copy

**Found by** an independent test of the operator's tools. It replaced a shard's three running nodes one after the other, each under its own name, over a link on which a copy took 3 s. Every command exited 0, and a final payment became unreadable.

**Cause.** A replacement under the same name revokes the old node at once. That is meant for a dead node, but nothing checked that it was dead, or that another replica had its blocks.

**Fix.** While the old node answers, the registration waits until each of its shards has another ready replica with the tip, and none that is still copying. The call gives `unavailable` after 20 polls, and the command repeats it.

Refusing every running node was rejected, since that works today and is safe with ready replicas. A dead node is not checked: its replacement may be what a shard needs to return, and `cluster recover` is the command that checks for a loss.

**What failed.** The first version read the tip anew for each poll. In the test's model of 24 busy shards, the replicas were never all at the tip in 100 attempts. The polls now share one view.

An independent test then ran three replacements at once, and revoked all three replicas in 4 of 8 clusters. Each call had passed its check, and did not repeat it after it had lost the compare-and-swap.
The result of a check now holds only for the nodes that it saw. That passed its unit test, and the finder's script still lost the payment: a revoked node is sent messages for another second, so that it learns of its removal,
and reports a ready replica meanwhile. It even reports the configuration that has revoked it, so requiring the current version did not help. A report now counts only if its node has first answered from its registered address,
which takes another second if a node is silent. Comparing enrollment IDs refused every replacement in that script: a running node adopts the certificate that `issue --replace` writes into its directory.

**Cost.** One poll of the replicas for each replacement of a node, which takes 0.5 s if a node is silent.

**Tests.** `TestRunningNodeIsNotRevokedWhileItHasTheOnlyCopy` and `TestConcurrentReplacementInvalidatesTheCheckOfARunningNode`. The finder's script now keeps the payment.
