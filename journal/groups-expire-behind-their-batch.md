# A healthy cluster rejected half of a batch of linked groups as expired

**Found by** an independent test of the wallet rules: 259 of 500 funded orders were rejected. In each, a wallet and a voucher paid a merchant, the merchant paid a fee, and a promotion account paid cashback.

**Cause.** The merchant and the promotion account were each local in some groups and remote in others. To keep their order, the node ran those groups one after the other, four a second.
But it funded every voucher's escrow at once, since that payer had nothing to wait for. The deadline of one minute passed while the node itself held the group back.

**Fix.** The node estimates how many rounds of finality each waiting step is from its start, and funds a group's escrows only when the group is at most three away. It funds none for a group that it will refuse.
A plain payment ahead of the group counts as an eighth of a round: one that overspends can take a whole round on its shard, and the node cannot tell which.

| Option | Result |
| --- | --- |
| Fund the escrows only when no member waits for anything | 200 exchanges of one provider would take 400 proofs instead of 2 |
| Fund them once no unfunded escrow is ahead of the group | One shared payer that is local in every other group would need a round for each pair, instead of 3 rounds for all |
| **Fund them within three rounds** | Chosen. Both cases above keep their speed |
| A longer deadline | A batch of 4,096 groups can take 4,096 rounds, and an abandoned escrow would lock its money as long |

**Not reached: 500 such orders within 10 s.** They are all final now, but no faster than before: 127 s at 0.2 s proofs with resends every 10 s, and 199 s with resends every 2 s, each in one run on 4 cores of a busy machine.
Three documented rules force that: the first payer's shard decides, a local member runs only
with its group, and each payer keeps its order. Order 1's fee cannot enter escrow before order 0 has run, order 1 cannot run before that escrow is final, and order 4's cashback cannot enter escrow before order 1 has run.
That is two rounds for four orders, and 250 for the batch. Each way out changes what callers rely on, so none was built:

| Option | What it breaks |
| --- | --- |
| The lowest shard among the payers decides, which bounds the rounds by the shard count | The first payer can become remote, so it could no longer capture, sweep or spend an earlier member's payment |
| A local member funds an escrow too | The merchant could no longer pay its fee from the order. It also needs two records of one ID on one shard |
| An escrow overtakes its payer's earlier group if the funds cover both | The statement shows another order, and a concurrent debit makes the earlier group fail instead of the later one |

**Cost.** A group behind more than 16 unfinished plain payments of its payers in the same batch waits for them before it funds its escrows: one more round each time.
An independent test measured it: 50 periods of 20 payments and one group of the same payer took 34 s instead of 1.2 s, in one run each on a busy machine.
A window that doubles while nothing is rejected would restore most of that, but lets a group expire if the overspending starts late. The slow and right variant stays.

**Still open.** Groups that share a first payer are all funded at once. If that payer overspends in every other one, each rejection takes a round on its shard, and over a minute of those still expires the last groups.
So do the plain payments of an earlier batch of the stream, which the estimate does not count: at 3 s proofs, a group behind 44 of them, every second one overspending, expired.
Both, and the cost above, come from estimating at the node. The next thing to try is a coordinator that expires no escrow whose group is in its own queue, which changes execution.
A resend of a whole batch repeats each finished round in a few milliseconds. With a thousand rounds that [exceeds a short timeout](resend-repeats-finished-rounds.md), unless the caller leaves out the groups that have ended.

**A test depended on the bug.** `OpenEscrows` kept escrows open behind 1,000 slow groups. It now pauses the provers until its call has ended.

**Tests.** `TestNoGroupExpiresBehindTheEarlierOnesOfItsCall`, `TestEscrowIsFundedOnlyShortlyBeforeItsGroupRuns`, `TestEscrowWaitsForManyPaymentsOfALocalPayer`, `TestGroupBehindARefusedPaymentFundsNoEscrow`.
