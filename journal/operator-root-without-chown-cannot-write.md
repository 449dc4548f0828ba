# Root without CAP_CHOWN could not start a location

**Found by** an independent test of the fixes to backup.

**How it showed.** `backup` as such a root refused an empty, writable directory of another user. The previous release wrote it.

**Cause.** [An earlier fix](backup-restore-as-root-no-fence.md) made every failed change of owner an error, also before the location had a user.

**Fix.** Until `manifests/` exists, a root that cannot change owners writes for itself, as any other user does. After that, it is still refused in another user's location.

**Cost.** Such a location belongs to root, and the directory's owner cannot read it.

**Tests.** `TestRootThatCannotChangeOwnersStartsALocation`, `TestSecondUserOfALocationIsRefused`. Both need root.
