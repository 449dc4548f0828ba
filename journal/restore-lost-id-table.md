# A lost chunk and its table of IDs blocked every restore

**Found by** an independent test of the operator's tools.

**How it showed.** With the cluster lost, a location lacked one old chunk and the ID table of the same blocks, which had a random ID. The newest balances were intact, but the only restore on offer was `--discard-above 0`.

**Cause.** A store keeps all random IDs locally, so its installation failed at a span that has lost them. Only a surviving replica could complete that span.

**Fix.** With `restore --discard-lost-history`, such a shard's store keeps no ID of its cold blocks. It looks them up in the location, where the lost span refuses every key in its range. Its exports leave that span without a table and count as complete,
so snapshots and expiry go on, and later installations from them need no flag.

| Option | Verdict |
| --- | --- |
| Download the other spans, and skip the lost one | Rejected. The duplicate check would pass the lost IDs, and pay them again |
| Also ask the lost spans for keys that are local | Rejected. It changes the duplicate check of every payment |
| No flag | Rejected. A disk or a running replica avoids a consequence that is permanent |

**Cost.** That shard refuses the random IDs and unique references between the lowest and highest lost fingerprint, which is nearly all of them if the span had many. It needs the location to check the others.

**Test.** `TestRestoreWithoutTheRandomIDsOfLostBlocksPaysNoneAgain`.
