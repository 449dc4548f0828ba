# A block of limit changes made a feed response that a default gRPC client refuses

**Found by** a measurement of the feed's responses: 8,192 limit changes with references and a token name of 128 bytes gave 4,382,590 bytes. A client with gRPC's default limit of 4 MiB fails there again after each resumption.

**Cause.** A response holds whole blocks, and a block's weight leaves 512 bytes for each event. The event of a limit change has the ID and the reference twice, in `transfer` and in `limits`. Every other kind fits.

**Fix.** A limit change has an event weight of 2. A leader seals its block before the event weights exceed 8,192, and the feed combines blocks up to the same sum. Validation and execution are unchanged, so this needs no cluster version.
On real processes, one batch of 8,192 changes arrived in two responses of 4,096 events, and with 1a356d4 in one.

**Rejected.** Splitting a block between responses breaks the promise of whole blocks, on which a reader that stores heights relies. Leaving a field out breaks its readers.

**Cost.** A block holds 4,096 limit changes. With `--max-blocks-per-proof 1` they therefore need twice the proofs. A full block that an earlier release has sealed stays too large, and its reader must raise the limit.

**Tests.** `TestFeedResponseFitsTheDefaultLimitOfGRPC` bounds each kind with every field at its maximum. `TestLimitChangesFillOnlyHalfOfABlock` covers the leader.
