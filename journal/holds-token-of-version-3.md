# A `ListHolds` token of cluster version 3 is refused after a restore that keeps its height

**Found by** a review of the manual, which had excepted these tokens from the promise that an earlier token stays valid.

**Cause.** Such a token is `v1-GENERATION-ACCOUNT-SLOT`. A page at a kept height and one at a lost height can end at the same slot, and then have the same token.
One must be accepted and the other refused, so no decoder is right for both. A refusal costs a new listing.

| Option, considered but not built | Why not |
| --- | --- |
| Accept every token of an ancestor generation | A hold that only the lost history had voided is open again. The first page lacked it and the next one starts after it, so the listing is wrong |
| Start such a listing again at the first slot | It repeats holds, and a caller that sums them gets a wrong total |
| Add the height already in version 3 | Any node may be on the previous release until `finish-upgrade`. That accepts only a 32-bit decimal slot after the exact prefix, so listings would fail during every upgrade. Its own tokens would still lack the height |

**What to do.** List again from the first page.

**Closed** with [the end of version 3](end-of-version-3.md): no node issues such a token any more. One from before the upgrade still works until a restore.
`TestHoldsTokenOutlivesARestoreThatKeepsItsHeight` checks both.
