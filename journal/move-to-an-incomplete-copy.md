# `set-history` moved to a copy that lacked expired chunks

**Found by** an independent test of the operator's tools, which followed the manual.

**How it showed.** `cp -rn` copied `blocks/` first, and later manifests listed chunks that it had missed. `set-history` and `status` exited 0. Once the old location was deleted, final payments were lost: 3 of 3 runs.

**Cause.** The move read one manifest and the snapshot's root, and took all that they list for verified. Nothing reads those chunks again.

**Fix.** A move to another location requires the genesis and every chunk up to the verified height, by name and size. The long check precedes the change of the configuration, which then checks only what was verified meanwhile.
Inside the change it would lose each race with a read-back. The manual now copies the manifests first, and verifies the copy again before the old location is deleted.

| Option not taken | Why |
| --- | --- |
| Check in the command | Only the nodes need access to the location, and the API would stay unsafe |
| Read the whole copy back after the move | It takes days at the peak, and the old location may be gone by then |
| Also check index tables and states | A repair derives them from the chunks |

**Cost.** The call reads each page, so one object for 32 chunks, and lists `blocks/`. That was not measured on a long history, which needs a long `--timeout`.

**Test.** `TestMoveRequiresEveryVerifiedChunk`.
