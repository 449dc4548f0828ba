# A rewind undid a `backup --repair` that was not verified yet

**Found by** reading the code during [another fix of the rewind](operator-rewind-needs-the-verified-manifest.md), and shown with an in-memory location. It was not run on real processes.

**How it showed.** A repair replaced a lost chunk with one of another name, as it does for an earlier release's encoding. Before the next read-back succeeded, a newer chunk was lost. The uploader
continued from the verified manifest, so the location listed the first lost chunk again. Read-backs skip what that manifest lists, so only the check before expiry or `--verify` would have noticed.

**Cause.** Only `OpenWriterFromSnapshot` respected `RelistedManifest`, and it ran only if the verified manifest gave no writer.

**Fix.** If a repair is newer than the verified manifest, the uploader tries `OpenWriterFromSnapshot` first.

**Cost.** In that case, one replay of the chunks since a snapshot. By the code, if a replacement below the snapshot is itself damaged, read-backs fail and `status` says so until the next `--repair`.

**Limit, from the code.** If that writer finds damage too, such as in a page that the repair wrote, the verified manifest is still used. Dropping that fallback could stop the upload, which is worse than another repair.

**Wrong guess.** The first test lost a chunk after the verified manifest's chain state. A writer reads such a chunk, fails, and reaches the right fallback after three attempts. The bug needs a chunk before that state.

**Test.** `TestRewindKeepsARepairThatIsNotVerified`, for both causes of a rewind, and twice in a row.
