# An isolated uploader kept the others from uploading

**Found by** an independent test of the operator's tools.

**How it showed.** An uploader that was cut off or removed during a snapshot round stopped the backup for as long as it ran.

**Cause.** It wrote a manifest without blocks every second, and each restarted the other nodes' takeover delay.

**Fix.** A step without blocks needs a `ReadIndex` first. Omitting such manifests was rejected: on an idle ledger they keep a long round from being
restarted by another node. Measuring the delay from the last new height would leave the successor in a race for each manifest number.

**Cost and limits.** One `ReadIndex` per manifest without blocks.

**Tests.** `TestIsolatedUploaderWithAnOpenSnapshotRoundIsReplaced`.
