# Refused reads spent the token's rate

**Found by** an independent test of the commands, without any fault. Of 40 concurrent `balance` commands of 10 accounts, with a rate limit of 20, six succeeded
and the others timed out after 30 s.

**Cause.** A read takes one element when it opens, before its request is decoded, and the others afterwards. A refusal at the second step kept the first element.
The SDK retries about ten times a second, so a few callers emptied the bucket as fast as it filled.

**Fix.** A read that is refused for its rate or for memory returns that element. The `waste` limit still bounds what refusals cost.

**Rejected.** Only slowing the SDK's retries, which would leave the fault to every other client.

**Test.** `TestRefusedReadSpendsNoRate`: 1 read in 10.5 s before, and 10 or 11 now.
