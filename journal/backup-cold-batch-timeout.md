# A cold batch cost the square of its size

**Found by** an independent test of backup.

**How it showed.** Once a block of 8,192 holds was cold, `pollard holds` and a resend of the batch timed out.

**Cause.** Each record decoded and hashed the whole block, and each operation decoded the span's descriptor.

**Fix.** The reader caches verified blocks by height. Decoded descriptors are shared through weak pointers, since one can take megabytes.

**Cost and limits.** A cached block takes its size twice in the reader's fixed cache.

**Tests.** `TestRepeatedReadOfABlockDecodesItOnce`, `TestClientsShareADecodedDescriptor`.
