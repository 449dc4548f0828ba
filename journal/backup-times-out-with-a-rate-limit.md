# `backup` timed out with a rate-limited token

**Found by** reading the code during [the same fix for statements](statement-times-out-with-a-rate-limit.md), and then shown on real processes.

**How it showed.** With 3 nodes, about 1,800 blocks, a limit of 10 reads a second and `--timeout 10s`, `backup` failed after 19 s: "retry in 4.15s". With the default of 30 s, `backup` and `audit` passed in 59 and 58 s.

**Cause.** Both fetch five pages at a time, and each page takes 5 s of the rate. A refused call is retried with no queue, so it can lose to the other four until its timeout.

**Fix.** A call that ends with `resource_exhausted` is repeated once, while the others wait. With `--timeout 10s` and about 2,000 blocks, `audit` then passed in 66 s and `backup` in 67 s, one run each.

| Option not taken | Why |
| --- | --- |
| Retry without a limit | A page that never fits the node's memory has the same code, so the command would hang |
| Fetch one page at a time | It slows every token without a limit |

**Cost and limit.** By the code, a permanent `resource_exhausted` is reported after up to six timeouts instead of one. If a single node admits all five first pages, the next waits 25 s, so `--timeout` must then be above half of that.

**Test.** `TestDownloadRepeatsARateLimitedPageWithoutConcurrentCalls`.
