# An unmounted location received a chunk on the local disk

**Found by** a review of the known limits, and shown by exchanging the location with an empty directory.

**How it showed.** The uploader wrote a chunk into the empty mount point. The mount returned, and the next manifest listed that chunk. `status` reported its height as uploaded, and a restore stopped before it.

**Cause.** Only a manifest checked that its predecessor exists, and with a separate read. Chunks, pages and chain states checked nothing.

**Fix.** Each of those writes is *anchored* to the previous manifest. A directory opens its root, finds the anchor through that descriptor, writes, and finds the new object through the same descriptor.
So the object is in the file system that has the manifest, however the mounts change meanwhile. Snapshots and repairs need no anchor, since their objects are read back before anything relies on them.

| Option not taken | Why |
| --- | --- |
| Read each new object before the manifest | One more request to a bucket each second, and two unmounts still pass |
| Refuse writes to a directory without a marker | An emptied location must be able to start again under the same path |
| Write through `os.Root` | It refuses symbolic links that leave the location, which reads follow |

**Cost.** One open and two `fstatat` for each write to a directory. A bucket ignores the anchor. The objects of a location's first manifest have none, and are read back at once.

**Tests.** `TestWriterPutsNothingIntoAnEmptyMountPoint` and `TestAnchoredWriteNoticesAnUnmountThatHasEnded`.
