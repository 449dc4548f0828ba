# An emptied replica replays beside its copy before it has heard its peers

**Found** by `TestReplicaCatchesUpAlthoughItsStoreIsCopiedSlowly`, after a change of the routers' probes had shifted the simulation's schedule. It failed for seed 1 of 16, with one store installed instead of two. No answer was wrong, and the replica had caught up.

**Cause.** A replica replays bodies beside its copy if the shard has no majority without it. It counted a peer whose first status had not arrived as missing. So 10 ms after its start it began both, and the replay of ten blocks won.
With a real store the replay ends at the peer's first heartbeat, and has only wasted some reads.

**Fix.** It draws that conclusion only from its fourth tick. A shard that does need the replica waits at most 100 ms longer. The test is unchanged.

**Rejected:** accepting either outcome in the test, which would then pass without any slow copy.
