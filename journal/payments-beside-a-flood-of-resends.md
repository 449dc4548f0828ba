# Payments beside a flood of resends

## Problem

At four times the peak, with callers that resend each refusal after 250 ms and each call after 1 s, for 5 s, [a quarter of the payments became final](resends-under-overload.md#above-the-peak). The goals are 120,000 a second at a p99 of 2 s, and refusals within 50 ms.

**`pollard bench` cannot offer that load on one machine.** A quarter of it saturated 7 cores, and four variants of the node then gave 22,000 to 46,000 a second in no useful order. So these figures come from a throwaway HTTP/2 client, which needs 4 to 5 cores for all
of it and was at most 24 ms late. It checks no answers, reads only balances, and times a payment from its first attempt.

The rig has 3 nodes of 4 cores, 6 shards, 2 million accounts, sleeping provers and TLS, on a machine of 32 vCPUs that also ran builds. It gets 240,000 single JSON payments and 480,000 reads a second, at once, for 3 s and then 10 measured seconds.

## Where the time went

Payments alone fit these nodes, with little to spare. A trace of the shedder's inputs showed four ways in which the reads still cost payments.

| Finding | Change | Test |
| --- | --- | --- |
| Garbage collections raised the sockets' wait above 25 ms for some hundred milliseconds, and payments were refused | Their overload begins only at a wait of 250 ms, the time after which a refused one returns | `TestShortBacklogsDuringAFloodOfReadsRefuseNoPayment` |
| A payment's refusal waited up to a second behind the delayed refusals of reads, so its call timed out | It overtakes them, up to a rate of its own | `TestUrgentRefusalsOvertakeDelayedOnesAndAreSentOnce` |
| One connection had a backlog for 3 to 6 s, since it got 64 KiB in each pass, and the reads on the others filled the passes. Those admitted reads also kept its payments from being refused, so they timed out | While one connection of a token is 50 ms late, its reads on the others count as late too. Other tokens' reads do not | `TestLatePaymentsShedOnlyTheirTokensReadsOnOtherConnections` |
| Refusals left the nodes at 70 to 80% of their cores, which ended [the saturation](shedding-beside-idle-cores.md). All reads were then admitted for a second, again and again | Each refused call counts as 10 µs of CPU time | `TestSaturationLastsFromAStandingQueueUntilCoresAreIdle` |

## Measurements

| Build, cumulative; each run | Final a second | Final p99, s | Payments' attempts that time out, a second | Leader changes |
| --- | --- | --- | --- | --- |
| Before | 79,000 | 5.6 | 326,000 | 4 |
| The first two changes, with the standing queue and the cheaper open calls of this release | 174,000; 189,000; 139,000 | 4.3; 4.9; 5.0 | 83,000; 165,000; 197,000 | 0 |
| The third | 163,000; 231,000; 238,000 | 5.5; 5.0; 4.7 | 197,000; 23,000; 20,000 | 0 |
| **The fourth** | **240,000; 240,000** | **1.9; 3.0** | 356; 569 | 0 |

The fourth ran while the machine did less else. Latency was normal 1 to 2 s after the load fell to the peak. The first run of the third had an earlier form, which kept refusing for 50 ms after a single connection's backlog had ended.

The first two were compared alone on nodes of one core, at a quarter of the load, where every payment became final. One run each:

| | Final p99, ms | Payments refused a second | Their refusal's p50; p99, ms |
| --- | --- | --- | --- |
| Neither | 1,295 | 878 | 514; 998 |
| Refusals that overtake | 691 | 526 | 32; 145 |
| A first wait of 250 ms; of 600 ms | 697; 1,518 | 22; 811 | 3; 6 and 704; 1,000 |
| Both | **3,476** | 3,517 | 713; 995 |

In the last run one node served half of its usual rate for 3 s, with a busy core. The cause was not found.

**The cost** is reads. Without resends, the last build served 74,000 a second beside 233,000 payments at a p99 of 1.4 s. The second row served 211,000 beside all 240,000 at 0.8 s, and the first 22,000 beside 223,000 at 2.7 s. Each is one run.
A step from the peak to 2.2 times the peak refused nothing in the second row's build, and its worst second had a p99 of 560 ms.

## What failed

**Yielding only for admitted calls.** A loop yields after each 64 KiB, also if it has refused all of them. Counting only the admitted share made refusals quicker, so the callers resent more. At 5.3 times the peak on nodes of one core, it gave 66,000 and 68,000 final a
second, against 74,000 and 78,000. It was never committed.

## What stands in the way

- **Refusals within 50 ms.** Without resends their p50 is 20 to 35 ms, and their p99 350 to 480 ms. Reads and payments share each socket. When payments alone exceed the capacity for a moment, a refusal waits behind them, unless they are refused too.
- **With resends, reads are refused after up to a second on purpose.** Quick refusals would bring each one back 20 times, or 9 million attempts a second. The nodes refuse 3 million now.
- **A p99 of 2 s** holds only while the payments alone fit. Above that, a refused payment competes with new ones, and some succeed at their last attempt.
- **HTTP/1.1.** A refusal costs nearly as much as a read: 43% of the node's time was in system calls, and 12% in TLS. Nodes of one core with 12,000 connections each answered 25,000 calls a second in all, while four times their share of the peak is 60,000. At 2.7 times, 26,000 of 40,000
  payments a second became final (23,000 before), and refusals took 373 ms at p50 (547). The callers' own queue for a connection then held each call for 5 s. A signal of cancellation would not help, since refusing gains so little. Only more cores, or a proxy that speaks HTTP/2 to the nodes, do.
- **`TestKnownBugResendsCanOutpaceTheRefusals` stays.** It offers a core ten times its share of this load, whose refusals alone need three cores.
- **`TestKnownBugFloodOfCreditsRefusesNoQuietCaller` stays.** Exempting a light token from `backlog_age` would pass it, but each block that such a token opens also takes credits. The backlog would grow to its limit on weight, and refuse the token there. This was read from the code, and not run.
