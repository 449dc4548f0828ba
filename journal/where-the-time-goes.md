# Where the time goes at 60,000 transfers a second

## The question for separate machines

At the full size, 64 shards seal 256 blocks a second, and one proof for each needs at least 51 cores. One machine of 32 cores
therefore measures a queue for provers, and hides everything else. With enough provers, which phase sets the p99 of a final receipt,
are the machines computing or waiting, and what gives way first when calls are single or the load rises?
