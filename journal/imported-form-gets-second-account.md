# An imported reference that is neither NFC nor NFD got a second account

**Found by** an independent test of the wallet rules, on real processes.

**Symptom.** `Nguy\u00ea\u0303n` was imported. `FindAccounts` of its NFC form gave 0, and a unique creation made another account.

**Cause.** The table of imported references had the digest of the imported bytes, and a read tries only the request's bytes, NFC and NFD.

**Fix.** A new import stores the digest of the NFC form. Its cluster starts in version 4, so every read tries that form.

**Still open.** An earlier table or reservation is keyed by a digest, from which no other form can be derived. Such a reference is found only by its own bytes.

**Cost.** A lookup in another form than NFC first reads one shard.

**Tests.** `TestReferenceTableHasTheNFCForm`, and `TestUnnormalizedReferenceOfAnEarlierImportIsFoundInNFC` as an expected failure.
