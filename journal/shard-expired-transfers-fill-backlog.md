# Just-expired transfers that filled the backlog

**Found by** an independent test of the shards. One token sent 100 transfers a second whose `expiresAt` had passed 3 ms earlier, and 255 of
another token's 300 payments were refused as `overloaded`.

**Cause.** Such a transfer needs a block whose timestamp shows the expiry, so the leader sealed the open block for it. Each thus made a
block of its own, and all callers share the cap on unordered blocks.

**Fix.** The operation waits until the open block ends at its usual time. Only the later operations of the same caller and payer wait
behind it. In the same run, all 300 payments are accepted.

Running the transfer in the open block would match the manual too, but would pay after the expiry. One early seal per interval would
still double the number of blocks.

**Cost.** The pending rejection comes up to 250 ms later.

**Test.** `TestJustExpiredTransfersSealNoBlockEarly`.

**On a saturated machine** the same load once had 110 of the 300 payments refused. We repeated it on 2 cores, and all 300 were accepted in 4 of 4 runs. Two ran beside 4 busy loops, but there
most of the late transfers were accepted, presumably since ledger time was over 3 ms behind the caller's clock. The other two ran beside a build and a cluster with the race detector, with an `expiresAt` 50 ms
in the past: about 1,490 transfers were rejected as expired, in about 60 blocks. The one failure is unexplained. Starved provers alone would also fill the backlog.
