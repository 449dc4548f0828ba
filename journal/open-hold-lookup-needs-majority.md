# The lookup of an open hold needs an ordering majority

**Found by** a review of the code. Without a majority, the lookup of a final, open hold is `STATUS_UNKNOWN`.

**Cause.** A final receipt without `holdEnding` says that the hold is open. A replica that reaches no majority cannot tell whether the orderers are down,
or whether they have ordered a capture under another leader. It must give one answer in both cases, and "open" breaks P4 in the second.

**Attempt.** With any replica answering, an isolated former leader showed a voided hold as open. That change was dropped.

**Fix.** A receipt that says "final, ending unknown", for clients that ask for it. `statusOnly` cannot mean that: it includes `holdEnding`,
so existing programs would take an ended hold for an open one. So the request has `allowUnknownHoldEnding`. Below the handler, such a receipt is the hold's with the status unknown, which no other reader can
take for an open hold. It is given only at the lookup's timeout, since the leader may still confirm the ending. Without the field the answer has to stay unknown, by the argument above.

**Considered, not built.** An ending is ordered only after a majority of the shard's replicas has its body, so a majority could attest that it holds none. But a replica
that has returned on an old disk has forgotten what it acknowledged, and only the orderers can tell it. The placement may have changed too. That would replace a refusal
by a new way to a wrong answer, for a case in which no hold can be captured anyway.

**Tests.** `TestOpenHoldIsFoundWithoutAnOrderingMajority` and `TestHoldWithAnUnknownEndingIsFinalOnlyOnRequest`. `TestIsolatedReplicaDoesNotShowAnEndedHoldAsOpen` fails with the attempt.
