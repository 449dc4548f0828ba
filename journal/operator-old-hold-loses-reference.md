# The lost reference of an old, archived hold

**Found by** an independent test of the operator's tools. Release 73e1cfb placed a hold with a reference and archived its block. After the
upgrade, `ListHolds` showed no reference, and the capture was recorded without one for ever, so the merchant's search found no payment.

**Cause.** The index has a copy of each hold's reference only since release 1a356d4. A missing copy was taken for an empty reference.

**Fix.** The nodes cannot know such a reference until they read the archive, so they say that. `ListHolds` fails with `out_of_range`, and a
capture that would take the hold's reference is refused as `archived`. Both work after `pollard cluster set-history`. A capture with a
reference of its own, a void and an expiry always work. A hold from block format 3 on is not affected, since its record shows whether it has a reference.

**Cost.** The same refusals apply to an archived hold of an earlier format that has no reference, which cannot be told apart. The
references of old holds are not copied to the index before an archive.

**Tests.** `TestCaptureNeverLosesTheReferenceOfAnArchivedHold`, `TestHoldReferencesAreReadFromTheIndex`.
