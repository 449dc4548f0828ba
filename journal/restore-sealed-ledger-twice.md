# A sealed ledger could be restored twice without a false assertion

**Found by** an independent check, and listed as a limit until a test of the known limits spent one balance twice.

**How it showed.** A sealed ledger was restored from a copy while its location was unmounted. The operator's `--replaces-generation 0` was true. Once the location was back, a restore from it needed no flag, and both clusters paid.

**Cause.** The first restore only warned that it could not write the successor object.

**Fix.** It refuses unless it has read every recorded location, and written to each sealed one. `--waive-location-check` asserts that the location is lost for good. A node that answers with a later generation now also refuses a restore, even without an ordering majority.

| Option | Verdict |
| --- | --- |
| Make the second restore notice | Impossible. The location is byte for byte that of a ledger which nobody has restored |
| Require `--replaces-generation` after a seal too | Rejected. It breaks the documented command, and the refusal would suggest the old generation |
| A random identity for each location | Rejected. A copy has it too |

**What remains.** Two clusters can pay after a false waiver, after a restore with `--generation` from a write-protected location that is later used again, if a location loses its successor object, from two copies under one name,
or from a backup that [predates the location](restore-misses-unnamed-location.md).
Such a restore can also draw the other's generation, with a chance of 1 in 2,000 at 64 shards. [No rule for the draw excludes that](separate-locations-issue-one-generation.md), and account IDs below 2^53 leave no room for a wider generation.

**Cost.** A restore from a copy or from disks after the loss of the location needs one more flag.

**Test.** The cases "unmounted", "write-protected" and "failed write of the successor" of `TestRestoreFromACopyConsultsTheRecordedLocation`.
