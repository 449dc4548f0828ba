# The last configuration change could replay differently, unnoticed

**Found by** a review of [the replay check](operator-upgrade-replays-refused-command.md). In the simulator, with a rewritten log in place of another release, all orderers dropped an accepted token and agreed on that.

**Cause.** The check compares the replay with chain records, and only the next block records a configuration.

**Fix.** From cluster version 4 on, an orderer stores the position and the resulting configuration of its last accepted or refused change, in the chain database, and fsyncs it at once.
A replay that differs at that position ends the start, and the data stays. If power fails before that fsync, a node that has exposed the change [halts the orderers](ordering-fork-after-restart.md) if they now refuse it.

**Cost.** One write and fsync for each change, for which finality does not wait.

**What remains.** A change that ran before version 4 has no stored result, and none can be computed afterwards.

**Test.** `TestLastConfigChangeThatReplaysDifferentlyIsDetected`, in both directions.
