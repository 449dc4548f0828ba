# One damaged chain state stopped the upload

**Found by** an independent test of the operator's tools.

**How it showed.** The `chain/` object of the newest manifest was truncated, and the uploader restarted. No node uploaded again, so a later restore would have lost every newer final transfer. Neither
`backup --repair` nor `set-history` helped. The former waits for the upload before it repairs a state.

**Cause.** A writer starts from that object. Its only fallback was the verified manifest, which names the same object until 16 more chunks exist.

**Fix.** After three failures, a node tries the newest manifest, the verified one, and then `OpenWriterFromSnapshot`. That replays the chunks from the newest intact snapshot's state, or from the genesis, up to the verified
height, and the rest is uploaded again. It keeps every chunk up to the archived height or fails, and as before no manifest is written below the newest one's height. The owner and the manifest's number
come from the newest manifest, so a takeover still makes the write conflict.

**Cost.** One replay of the chunks since a snapshot, during which the upload lags. It was not measured on a large ledger. No format changes.

**Limit.** The upload [still stops](upload-without-any-chain-state.md) if the newest state, the verified one, every snapshot's state after some expired chunk, and that chunk are all damaged.

**Tests.** `TestUploadContinuesWithoutAnyChainState`, `TestWriterFromSnapshotKeepsEveryArchivedHeight`. The finder's script passes on real processes.
