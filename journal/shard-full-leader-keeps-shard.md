# A leader with a full disk that kept its shard

**Found by** an independent test of the shards. The leader had 900 MB free and a fast disk, and the other replicas' fsync took 50 ms. It refused
every payment as `disk_full` for the whole 30 s. A drain hung in the same setup.

**Cause.** A successor had to be about as fast as the leader, unless the leader was stopping.

**Fix.** A leader that must leave, for its disk, a drain or a new placement, falls back to the fastest available replica. A replica with a prover
is also better than one without, whatever their latencies. Only a stopping leader hands over to a replica that would cost the shard its prover.

**Cost.** The shard then runs at the slower replica's speed.

**Test.** The last two cases of `testdata/handover` in the election's `TestScenarios`.
