# Snapshots and expiry stopped in a backup with a later configuration version

**Found by** an independent test of the history location. Release 1a356d4 has the fault too.

**How it showed.** A cluster was restored from one backup, and `set-history` continued a second one, made 40 token creations later. The cluster took one snapshot
and no other (height 48, snapshot at 3), and `status` had no problem.

**Cause.** An uploader leaves a manifest's settings, endpoints and snapshot alone if its own configuration version is lower, so that a stale view does not set them back.
The versions of two generations are not comparable.

**Fix.** The rule applies only to a manifest that has an owner. The first upload to a backup always writes the cluster's own settings.

**Cost.** None. A location that an earlier release has already continued in this state is not repaired: by the code, it recovers when the cluster's version, which each read-back raises, reaches the manifest's.

**Test.** `TestOnlyTheOwnersNewerSettingsAreKept`.
