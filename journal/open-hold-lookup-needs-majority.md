# The lookup of an open hold needs an ordering majority

**Found by** a review of the code. Without a majority, the lookup of a final, open hold is `STATUS_UNKNOWN`. **This is open.**

**Cause.** A final receipt without `holdEnding` says that the hold is open. A replica that reaches no majority cannot tell whether the orderers are down,
or whether they have ordered a capture under another leader. It must give one answer in both cases, and "open" breaks P4 in the second.

**Attempt.** With any replica answering, an isolated former leader showed a voided hold as open. That change was dropped.

**What a fix needs.** A receipt that says "final, ending unknown", for clients that ask for it. `statusOnly` cannot mean that: it includes `holdEnding`,
so existing programs would take an ended hold for an open one.

**Tests.** `TestOpenHoldIsFoundWithoutAnOrderingMajority` is an expected failure. `TestIsolatedReplicaDoesNotShowAnEndedHoldAsOpen` fails with the attempt.
