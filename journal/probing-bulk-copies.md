# Copying over a slow link

Five kinds of bulk request were repeated at a fixed interval: store chunks (600 ms), bodies (300 ms), chain snapshots (100 ms), a replica's
chain entries (200 ms) and an orderer's backfill (500 ms). Each repeat queued another copy in front of the next answer.

`go test ./test/simulation -v -run Refills -refill-bytes 24000000` empties one disk and limits the bulk traffic to that process. The simulated
link queues without limit, where the real transport drops at its cap, so "before" overstates what a wire would carry.

| Refill | Before | After |
| --- | --- | --- |
| A node replays 25 MB of bodies over 20 Mbit/s | 1,178 MB sent, unfinished after 90 s | 1.00 times the data, 10.3 s |
| A node copies 25 MB of stores over 20 Mbit/s | 91 MB, 36.9 s | 1.00 times, 10.9 s |
| An orderer copies a snapshot and 67 kB of records | the snapshot 26 times, 57 s at 2 kB/s | both 1.00 times, 9.0 s at 8 kB/s |

## Options

- **Estimate the delay and double on expiry.** Not built. A new process has no sample, and a snapshot chunk of 4 MiB takes 1.7 s at 20 Mbit/s, so doubling
  from 100 ms sends it five times. The wait also depends on what other shards have queued on the link.
- **Long timeouts.** Not built. Every lost message would cost seconds.
- **Probe.** Chosen. The source answers a probe on the connection that carries the data, so the answer arrives behind whatever is on its way. If the data is
  still missing then, it was lost, and the receiver asks again. A loss costs one more round trip than before, and reordering only a duplicate.

Timeouts of 5 to 10 s remain for a source whose bulk connection alone is broken, and they double. Requests for bodies and records leave a silent source without probing.
A new leader does not probe for bodies at all, since payments wait for it.

## A wrong guess

The first fix covered chunks and bodies, and gave 1.00 at 24 MB. With a hundredth of the data and the rate, bodies were still sent 1.5 times. Counting every message type
showed why: 215 kB of chain replies for 39 kB of entries, and for the orderer one page of records 138 times. The test now meters each kind by itself.

Raft still repeats its probing append to an emptied orderer every 100 ms until it is answered: 9 times in that run.
