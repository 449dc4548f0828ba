# Rejections rest on ordered state

**Problem.** A rejection could [miss a credit](rejection-misses-concurrent-credit.md) that was ordered before its payer's earlier debit, so that no reader ever saw
its cause. The linearizability check had an exemption for that.

## The rule

From cluster version 5 on, a rejection whose cause another shard could remove must hold twice: in the open block, and in a state that a read shows at a height
that is at least every one that was final before the request. The block records that height, and the receipt has it as `asOfHeight`. While only the first holds,
the operation waits for the store's next commit, and is decided again.

A model enumerated one payer's batches of four payments against credits and the ordering of its debits:

| Rule | Cases with a rejection that no height shows, of 21,875 |
| --- | --- |
| Version 4: reject on the open block | 8,985 |
| Wait once for each call | 681 |
| Wait whenever the ordered state would pay | 0 |

The first prototype had the last rule, and failed in two ways. Each now has its own mechanism.

| Failure | Mechanism | Options that were not built |
| --- | --- | --- |
| Another token kept debiting the payer, so the wait never ended | The waiting operation locks its payer against other tokens' debits. When it ends, those run before its own token can lock again | One queue for all tokens: a batch with 20 waits delays the others by 20 rounds. A turn for each operation: another token's batch advances by one operation in each round |
| The leader refused after 3 s | The router renews its forward twice a second, and the leader refuses 300 ms before the call's deadline | The deadline alone: a revoked token's or a cancelled call's payments would run for up to 2 minutes, instead of 3 s. The router's ordinary resends: each queues the whole batch again |

Three more rules keep the wait from spreading:

- Queues that await ordering have their own limit, and one payer gets at most half of it. They would otherwise fill the token's limit for reads, and every payer with random IDs would be refused.
- A call with only freezes, limit changes or cancellations has its own queues, and no lock stops it. It would otherwise wait behind the payments that it is meant to stop.
- An expired call is refused at once, also behind a call with a later deadline. Its router would otherwise answer `STATUS_UNKNOWN`.

## How the leader knows the ordered outcome

| Option | Verdict |
| --- | --- |
| An index of each payer's unordered debits, to add back | Not built. Every accepted transfer pays for it while any payer overspends, and holds, limits, groups and the shard's debt each need their own arithmetic |
| Execute, and take the operation back | Not built. An undone group can leave a hold slot or an extension, so replicas would reach another root |
| Let every group wait that might lack funds | Not built. A group that funds its own later member would wait on each busy account |
| Run the transition function on a copy-on-access fork: of the open block, and then of the store's state with the payer's incoming credits | Built. Only operations that may lack funds pay for it, and it follows any later rule by itself |

The sums of incoming credits come from the index that balance reads already keep. A store that is behind the chain has no such state, so the rejection waits for it.

## A wrong guess: the newest ordered state is enough

The first version compared only with the newest height. A payer that is drained and gets a trickle of credits then needs several waits for each credit, and its
queue grows. The leader now remembers what such a payer could spend at each height since its queue began to wait, and rejects as of the lowest amount since the request.

2,000 transfers/s for 25 s, a tenth of them from one payer that is soon empty. Two shards, proofs of 0.2 s, the whole cluster on three cores of a busy machine:

| | p99 until executed | Slowest final receipt | p99 of all final receipts |
| --- | --- | --- | --- |
| Version 4, one run | 10 ms | 1.0 s | 861 ms |
| Newest height only, two runs | 6.2 s, 5.3 s | 7.7 s, 7.2 s | 826 ms, 931 ms |
| Any height since the request, two runs | 1.9 s, 1.7 s | 3.4 s, 3.1 s | 792 ms, 841 ms |

## Cost

A pair is a payment and one that fails only because of it. One run each, on the same machine:

| One payer's batch | Proof time | Version 4 | Version 5 |
| --- | --- | --- | --- |
| 1 pair | 0.2 s | 0.5 s | 1.0 s |
| 20 pairs | 0.2 s | 0.5 s | 10.5 s |
| 1 pair | 3 s | 3.7 s | 10.3 s |
| 20 pairs | 3 s | 3.9 s | 13 of 40 are decided in 30 s, and the others are refused temporarily |

Pairs are the worst case. In the model, a half-funded batch of 8,192 payments with log-normal amounts needs 5 waits at the median of 1,000 batches, and 10 at most.
A payer whose demand stays above a steady income shows no shortfall at any height, so its payments queue and are refused at their deadlines instead of rejected.
[No exact design avoids such a cost](rejection-misses-concurrent-credit.md).

Other payers are not slowed. Beside 2,000 transfers/s with random IDs, two callers with the same token kept sending 2,000 pairs of one payer. The others' p99 was 809, 758 and 743 ms,
against 855, 840 and 757 ms in the runs between, and nothing of theirs was refused.

`BenchmarkAcceptedTransfers`, in ns for each transfer: the minimum, median and maximum of 25 alternating runs on the busy machine. The differences are within its noise.

| | Before | After |
| --- | --- | --- |
| Time-ordered IDs | 424, 571, 653 | 391, 587, 653 |
| Random IDs | 818, 1,066, 1,202 | 796, 1,075, 1,349 |
| Beside an overspending payer | 425, 584, 689 | 440, 586, 675 |

A first version kept the length of every payer's queue, and was about 15% slower with random IDs in five noisy runs. Only queues that await ordering have one now.

## What else it showed

A prover scenario of the simulation failed, with latencies of up to 2.3 s instead of 1.1 s. Its random clients spent the whole balance of the payers that it measured, whose next
payment of 1 then waited. They now leave those payers alone, and the bound is unchanged.

**Tests.** `ordering_wait_test.go` in the leader, with 300 seeded interleavings. The simulation's model and the history checker require that a read at `asOfHeight` shows the cause, and the
linearizability check now includes rejections across shards. The planted bug `RejectionOnUnorderedDebits` restores the old rule.
