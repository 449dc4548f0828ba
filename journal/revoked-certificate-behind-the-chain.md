# A revoked certificate works at a process that is behind on the chain

**Found by** a review of this journal.

**Cause.** Revocations are on the chain. A process with an old or empty disk has not seen the later ones.

**Open, and no complete fix is possible.** Take a process with an empty disk that one peer reaches. In one history that peer is a member, and in another it has been removed since.
The process has the same state and gets the same messages in both. If it refuses the peer, it cannot catch up in the first. It could refuse everything but catching up,
but a removed peer could then still read or supply that data.

**What bounds it.** A configuration changes only through the ordering leader, and an operation runs only on a shard's leader. Both are current on the chain, the latter within 10 s.
Short-lived certificates would narrow the rest, but stop a cluster whose renewal fails.

**Test.** `TestProcessBehindTheChainRefusesARevokedCertificate`, an expected failure.
