# A rebuild and the upload waited for each other

**Found by** a tester's reading of the code, and reproduced in the simulator. Every replica of a shard had a damaged store and lacked one body, and the newest manifests were damaged. The shard stayed `repairing`.

**Cause.** The rebuild read the body through the newest manifest. The upload could supersede that only with blocks from the rebuilding shard.

**Fix.** The rebuild reads through the last intact manifest. For a later height it lists the chunks, and takes the nearest that holds it. It compares each body with the chain, as before.

**Wrong guess.** Empty disks do not show it: with a peer left the replica is copied, and with none the shard needs a restore also beside intact manifests.

**Cost and limits.** A listing for each such block. If that nearest chunk is of another history, the rebuild still waits.

**Test.** `TestRebuildReadsABlockThatOnlyDamagedManifestsList`.
