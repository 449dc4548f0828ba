# The upload stops without an expired chunk and every later chain state

**Found by** reading the code of [the fallback for a damaged chain state](operator-damaged-chain-state-stops-upload.md), and shown with an in-memory location. **This is open.**

**How it shows.** The location loses an expired chunk, and the `chain/` objects of the newest manifest, the verified one and each snapshot after that chunk. With one such snapshot and fewer than 16 later chunks,
those are two objects. No writer opens, so nothing more is uploaded or expires. Payments continue. By the code, a restore to a height above that chunk fails too.

**Cause.** A writer needs the orderers' state at some height, with the credits in flight. Its sources are a `chain/` object and a replay of the chunks, and the cluster has deleted the blocks of the lost one.

| Option, not built | Why not yet |
| --- | --- |
| Try every object in `chain/`: the uploader writes one for each 16 chunks | It helps only if one of those after the chunk is intact. Each needs a check against the chain hash, since a writer of another history may have left it, and the weight at its height |
| Fetch the current state from an orderer, as an emptied orderer does | It covers every case, but needs a new peer message, and a writer that lists blocks which it has not replayed |

**What to do.** Put that chunk, or one of those states, back from the store's own replica.

**Test.** `TestKnownBugUploadStopsWithoutAnExpiredChunkAndEveryLaterChainState` is an expected failure.

**Later.** [One repair](one-repair.md) has replaced this code and its expected failures. It takes the orderers' current state.
