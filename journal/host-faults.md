# Faults of the host that nothing reported

Each case was tried before and after its fix on real processes: 5 orderers, 3 nodes and 1 prover on loopback, with 4 shards, once each on
a busy machine. [A copy with the same identity](duplicate-identity.md) has its own entry.

| Case | Before | After |
| --- | --- | --- |
| Standard error is a full pipe, and the ordering leader is killed | nothing final in 6 s | final in 0.3 s |
| The pipe's reader then exits | SIGPIPE ends the other 8 processes | all run, and a node counts 3 lost lines |
| The reader of `pollard up` exits, and then a child | SIGPIPE ends `up`, which leaves its children behind | it runs on, and stops them at SIGTERM |
| A fatal error while the pipe is full | no exit in 6 s | status 1 after 2.1 s |
| A data directory is deleted or replaced by a copy; a shard's directory or an orderer's write-ahead log is deleted | all carry on, "no problems" | each exits with the path, and refills after a restart; the audit passes |
| 1,500 idle connections to a node with 1,024 descriptors, on the API, gRPC, monitoring or peer port | 1,024 descriptors open on each port; a new client gets no answer | 361, 88, 81 and 177 open; its payment is final |
| `.snapshot`, `lost+found` and `notes.txt` in a shard's directory | the node deletes two of them and exits at the third | it runs and keeps all three |
| `.snapshot` in an empty data directory, or in `config/` | the node, or `certificates renew`, fails | ignored |
| A prover's certificate expires | "no problems", then "unreachable" after the next reconnection | named before and after the expiry, and as the cause of the exclusion |

## Logging

| Option | Verdict |
| --- | --- |
| `O_NONBLOCK` on standard error | The flag is shared with every process that has the descriptor, it cuts lines, and a file on a hung disk ignores it. Not built |
| A queue that drops new lines | It drops the line that says why the process ends. Not built |
| **A queue of 1 MiB that drops the oldest** | Chosen. An exit waits 2 s for it |

The cost: SIGKILL or a panic loses the lines that are still queued. The Go runtime writes a panic's trace itself, so with a full pipe that
process should hang instead of exiting. To its peers it is then a paused process. That case was not tried.

## A data directory that disappears

Writes and fsyncs of an unlinked file succeed. The protocol survives one lost disk, but it counted this one as a copy for as long as the process ran.

| Option | Verdict |
| --- | --- |
| Poll the directory only | It acknowledges writes until the next poll, and misses a deleted shard directory or log |
| Check the link count after each fsync | It misses a rename, which is how most restores replace a directory |
| inotify | It is asynchronous too, and sees nothing that another NFS client does |
| **Compare `fstat` with `stat` after each fsync, and poll the directory for an idle process** | Chosen; the others were not built. Two system calls per fsync, whose cost was not measured |

The process exits instead of repairing itself, because its lock is on the old directory. A restart already handles every old or empty disk.
Overwriting a file in place keeps its inode and is left to the checksums. The risk was a false alarm from a library that syncs a file after
renaming it: Pebble ran 562 flushes and 139 compactions on this file system, with a tiny limit on its manifest, and raised none.

## Idle connections

The API's limit followed memory alone, and the monitoring port had none. The peer port allowed 1,024 handshakes whatever the descriptor limit.

| Option | Verdict |
| --- | --- |
| Shorter idle timeouts | A client that reconnects, or polls `/healthz`, defeats them. Not built |
| A limit from `RLIMIT_NOFILE` alone | The node survives, but the idle connections keep every new caller and peer out |
| **That limit, and at it the oldest unauthenticated connection is closed** | Chosen. One listener replaced three mechanisms, among them the [shorter handshake timeout](handshake-livelock.md) |

A flood can still close a new connection before its first call, if a whole limit's worth arrives in that time. It cannot close an authenticated one.

## Foreign entries

Skipping hidden names would have fixed the reported case only. The reproduction showed worse: the store silently deleted an operator's file. So each
store has a pattern of the names that it writes, and deletes nothing else, also when a repair or a move removes its directory. The directory is then
renamed. A repair with a read-only file system mounted on `.snapshot` completed. A first start still refuses a directory with ordinary
files, since that is more likely a wrong `--data-dir`.

## Certificates

A process's certificate never outlasts its authority, so the old metric did fall in the authority's last month. But the runbook then advised a
renewal, which cannot help. Replacing the authority takes three rounds over all hosts and API clients, so it has its own warning, 90 days ahead.
It concerns the authority that signed the process's certificate. The earliest one in `ca.pem` would go on warning after the switch, and the latest would stop before it.
