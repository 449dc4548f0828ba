# Two drivers write a location

**Problem.** `pollard backup` and the nodes' uploader both extend a location, and the plan was to merge them.

**What they share.** `location.Writer` has the format, the checks of each block, the chunks, pages and manifests, and the conditional write. `Head.CheckContinuation` and `Head.AddReferences` serve both too.
The five repair paths that the two had between them are [one procedure](one-repair.md) now.

**What is left,** read side by side:

| | `tools/backup` | `history/uploader` |
| --- | --- | --- |
| Runs | Once, blocking, in a command | For ever, on a node's event loop, under the simulator |
| Gets blocks | From the public API, with a token's rate limit | From the orderers and replicas, in steps that shrink on a slow link |
| Writes a manifest | Every 64 chunks | Every second, since that is the recovery point |
| At a conflict | Starts again, up to 10 times | Yields to the other node, by rank |
| At damage | Stops, and names `--repair` | Rewinds to the verified manifest |
| Snapshots, expiry, the successor | None | All |

**Options.** One driver would need an interface for each of these six rows, in order to share a loop of about 25 lines that calls `AppendBlocks` and `Commit`. Or the command could go, leaving only the uploader, which would break
its documented use for a second copy from another machine.

**Decision.** The drivers stay apart. No rule is written twice.
