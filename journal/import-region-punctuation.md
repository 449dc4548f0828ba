# An import put `U.S.A.` and `USA` on different shards

**Found by** an independent test of the operator's tools.

**Cause.** The import replaced punctuation with a space, so it was ignored only between and after words.

**Fix.** Punctuation and spaces are both dropped. Dropping only punctuation would have separated `North-East` from `North East`, which shared a shard before.

**Cost.** Regions such as `1-11` and `11-1` now share a shard too, which can only make the shards less even. Existing ledgers keep their placement.

**Test.** `TestSpellingsOfARegionShareAGroup`.
