# Eight tokens could waste all of a node's cores

**Found by** the measurement under a memory cap, and listed by a review of this journal.

**How it showed.** Eight tokens repeated refused calls, and 1 to 36% of another token's payments were refused.

**Cause.** Each token could waste an eighth of the cores, and nothing limited the sum. In the policy's own accounting, eight wasted 102%.

**Fix.** The tokens that were delayed in the last 5 s share a third of the cores, which is what one token may waste alone. The eight now waste 36%,
including their bursts. One or two such tokens are treated as before.

**Rejected.** One bucket for all tokens. Its deficit would delay the resends of a token that has wasted nothing, as after a failover. So each token keeps its own
burst, and only the rate of its refill is shared.

**Cost.** With three or more delayed tokens, each gets its refusals later. The run under a memory cap was not repeated.

**Test.** `TestWasteOfManyTokensLeavesCoresForOthers`.
