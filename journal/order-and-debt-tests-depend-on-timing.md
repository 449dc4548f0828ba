# Tests of resends and repayments depended on timing

**Found by** a review. Neither was seen to fail.

**Cause.** `TestAcceptedTransferUsesTheRateAgainOnlyAfterAFailover` answered the second lookup as final also after a failover, so one more lookup before the resend changed the result.
`TestDebtOfAClosedAccountCanBeRepaid` and `TestRepaymentsOfOneBatchStayWithinTheDebt` required refusals through the SDK, which resends after a stall and then reports them as unknown.

**Fix.** The lookup becomes final only if the epoch continues. The repayment tests use the JSON interface, which sends each request once. All assertions are unchanged.
