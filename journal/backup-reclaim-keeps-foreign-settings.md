# A reclaim's manifest kept the abandoned cluster's settings

**Found by** a review that asked what a restore from that manifest does with its configuration version of 0. It is the newest one until the next upload.

**Wrong guess.** The restored cluster started at version 1, which seemed to endanger revocations, tokens and late calls. Reading every use of the version showed no such effect. Versions are compared only within
one cluster, and a restored one has a new certificate authority and new tokens. A block carries the configuration after any change, whatever its number.

**Cause of the real fault.** The other settings were the abandoned cluster's. A restore took its proof time and retention, and looked for a live cluster at its addresses.

**Fix.** The reclaim records the version, settings and addresses of its own cluster.

**Test.** `TestReclaimRecordsTheSettingsOfItsOwnCluster`.
