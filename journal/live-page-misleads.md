# The live page showed wrong or misleading amounts

**Found by** an independent test in Chromium, on a ledger with USD at scale 2 and JPY at scale 0.

| It showed | Cause | It shows |
| --- | --- | --- |
| USD 10,000.00 as "1,000,000", and 1,250 for both USD 12.50 and JPY 1,250 | The page predates assets, and had one format for counts and amounts | Each amount in its asset |
| "Paid" for a payment that was diverted and returned | A diversion is a later operation of the payee's shard, which the trace lacks | "Diverted", with the parts that wait, were released and were returned |
| "Between shards 0" with JPY in transit | The status counts only the genesis asset | That label, once there is a second asset |
| No limit for an account with a profile, and no `incoming` | Only the account's own limits were read | Both |
| "Hold of 100 ... open" for a hold of 9,000, and "Amount 1,000" beside "1,300 captured" | The present amount was omitted silently if it was not among 1,000 holds | That it cannot be read, among 8,192; and "Amount when placed" |
| A rejected sweep's limit as its amount, and an overflow account as a treasury with open holds | | "At most"; the account's role |
| A yellow "Degraded" for a sealed cluster, and a dead orderer as the cause of a stuck shard | The first problem was taken for the cause | A red "Sealed"; the shard's own cause |
| A number on two lines | The whole page breaks anywhere, for long references | Numbers do not break |

**The asset comes from the account's ID,** by the rule of package `block`, and `GetStatus` has the list of assets. The first version polled `ListAssets`, and failed the test that an open page spends none of its token's reads. Reading the payer's account instead would need an ordering majority for each lookup, and an operator opens this page
when there is none. If the list has never been read, amounts say "minor units".

**A diversion is read from statements,** by the payment's ID: the payee's, between the payment's height and that of its consumption, and then the overflow account's. A field in the trace would be a new interface.
An independent test then showed 700 of another payer's payment with the same ID as this one's diversion. A statement's diversion does not name the payer, so the page now says that it cannot tell.
For up to one round trip after the consumption the page says "Paid" before it says "Diverted".

**Tests.** `TestDashboardShowsEachAmountInItsAsset` and `TestDashboardShowsADiversionInASecondAsset` on real clusters. `TestDashboardNamesTheCauseOfAPartitionAndOfAHungDisk` serves the status from a proxy, so it tests the page and not the detection.
