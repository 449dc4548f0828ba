# An imported reference that is neither NFC nor NFD got a second account

**Found by** an independent test of the wallet rules, on real processes.

**Symptom.** `Nguy\u00ea\u0303n` was imported. `FindAccounts` of its NFC form gave 0, and a unique creation made another account.

**Cause.** The table of imported references had the digest of the imported bytes, and a read tries only the request's bytes, NFC and NFD.

**Fix.** A new import stores the digest of the NFC form. Its cluster starts in version 4, so every read tries that form.

**Earlier imports and reservations** are keyed by a digest of their bytes. In version 4, `load-references` also reserves the NFC form of such a row, if that is free. So one run with
`account-ids.csv` after `finish-upgrade` repairs an import. A node without the table does so only once the load is complete, since a later row may own that form.

**Still open** until that run. A node has the digests of an import and not its texts, so it could only try each equivalent spelling of a request. Their number is a product over the
characters: `K` equals the Kelvin sign, so 40 of them have 2^40 spellings. Trying a limited number against the local table was considered and not built: a node without the table would
still create a second account, which then takes the reference from the first on every node. Trying them on the chain would make a new accented reference need every shard.

**Cost.** A lookup in another form than NFC first reads one shard.

**Tests.** `TestReferenceTableHasTheNFCForm`, `TestLoadMakesEveryFormFindAnUnnormalizedReference`, and `TestUnnormalizedReferenceOfAnEarlierImportIsFoundInNFC` as an expected failure.

**Closed since** by [a later design](references-as-state-machines.md).
