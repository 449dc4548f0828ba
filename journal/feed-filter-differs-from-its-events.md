# The feed's filter tested other accounts than its events name

**Found by** an independent check of a recorded workload, which compared filtered feeds with the whole one.

**Symptom.** A rejected release with `counterparty` 1 was missing from the feed of account 1. In the other direction, a feed got a member that its own shard had rejected, because of an escrow account that the event
does not show, and a capture with `credits`, because of its hold's payee, whom it may not pay. The last had been explained in a schema comment instead.

**Cause.** The filter read the operation's internal fields, and the event is built from others.

**Fix.** One rule: an event matches if it names the account, which is also the rule for a Kafka record's keys. The filter still runs on the operation, since it exists to avoid building events.

**Test.** `TestFilterMatchesExactlyTheAccountsThatAnEventNames` compares the two on 300 random blocks, so they cannot drift apart unnoticed.
