# `status` did not name a prover that received no jobs

**Found by** a review of this journal. Only a job's sender sees its loss, and only its log said so.

**Fix.** Each node's report names such provers, from cluster version 4 on, and `status` prints `NAME answers, but receives no jobs from NODES`.

**A first attempt** only exported the dispatcher's verdict, which satisfied the old test, in which every prover lost its jobs. Beside a healthy prover the verdict never came: the faulty one gets only redundant copies, and those jobs end
elsewhere before the copies time out. A copy now counts as lost if the next one is due and nothing has arrived. A late report of a finished job ends the verdict, so that a distant prover is not blamed.

**Cost.** The problem shows after 5 s of load, and ends 10 s after the last lost job.

**Tests.** `TestStatusNamesAProverThatReceivesNoJobs`, now with whole nodes, and `TestStatusListsTheNodesWhoseJobsAProverMisses`.
