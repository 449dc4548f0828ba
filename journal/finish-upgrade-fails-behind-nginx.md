# Behind nginx, `finish-upgrade` always failed if a node held no replica

**Found by** an independent test of [the command's new wait](version-3-rules-after-finish-upgrade.md), of which it is a regression.

**Symptom.** With four nodes and one shard, the command exited 1 with a 503 after 30 s, although version 4 was active. So did each repeat.

**Cause.** Only replicas report a configuration version, so the call waited the whole 10.5 s for the fourth node. nginx ends a silent call after 10 s, and each attempt began the wait again.

**Fix.** The wait counts from the time at which the serving node received the activation. Every node records that, so the second attempt succeeds through any of them.

**Cost.** None. The first attempt still ends at the proxy's timeout.

**Test.** `TestRepeatedUpgradeCountsItsWaitFromTheActivation`.
