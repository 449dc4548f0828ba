# A restore as root ran beside the live cluster

**Found by** an independent test of backup.

**How it showed.** `sudo pollard restore` from the directory of a service user exited with 0, and both clusters paid out one balance.

**Cause.** The probe and the takeover manifest were root's, with mode 0600. The nodes took the refused read for an outage.

**Fix.** A directory store gives each new file and directory to the owner of `manifests/`, and fails the write if it cannot. The owner of the
location itself is the wrong reference, since a mount point is often root's. Comparing the process's user ID was rejected, because NFS and CIFS map users:
the store compares the owner of the file that it has just created. For the same reason, `init` checks conditional writes only in a bucket, and the first
uploader checks them again.

**Cost and limits.** Two more `stat` calls for each write. A second unprivileged user can no longer write to a location. In a bucket, objects that the nodes'
key cannot read are not prevented, and only the [check of the addresses](backup-live-cluster-misses-probe.md) refuses such a restore.

**Tests.** `TestRootWritesForTheUserOfTheLocation`, which needs root.
