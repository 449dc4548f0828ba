# The resend of a long batch of dependent groups never gets its outcomes

**Found by** an independent test of linked groups. A batch had 2,000 groups whose shared payers take turns being remote, all final already. Each whole resend with the documented timeout of 2 s reported only the first 17 to 44%
as final, on a busy machine. With 20 s it took 4.2 s. The previous release does the same. No answer is wrong, and a resend that leaves out the groups that have ended makes progress.

**Cause.** A node cannot tell a resend from a first attempt. It repeats [the batch's 1,000 rounds](groups-expire-behind-their-batch.md) in turn, each with a round trip to a leader, and scans all steps after each update.

**Not fixed.** These options were judged by reading, and none was built:

| Option | Verdict |
| --- | --- |
| Scan only the steps that can have changed | The round trips remain: 1,000 of 2 ms use up the timeout by themselves |
| Look up the IDs of a call with many rounds first, and skip the groups that have ended | This removes the cause, and is the next thing to try. A lookup does not compare the request, so those groups must still be sent, all at once, to find conflicts. That changes which steps may start together |
| Let the SDKs alone leave out what has ended | It does not help other callers |

**Test.** `TestKnownBugResendOfFinalGroupsEndsWithinItsTimeout`, an expected failure.
