# A faulty prover halted a shard until its nodes restarted

Found by reviews of the manual and of the dispatcher. Each test failed before its fix.

| Fault | Fix | Test |
| --- | --- | --- |
| A replica that was refused twice never led again, also after the prover was repaired | It tries one more epoch every 3 minutes | `TestHaltedShardResumesOnceItsProverIsRepaired` |
| One refusal was final while the other provers were stopping | It waits 30 s for their return | `TestSingleRefusalWaitsForAStoppingProver` |
| A refused change of the pool was proposed 400 times in 10 s | The delay doubles up to 1 s | `TestRefusedPoolChangeIsRepeatedWithBackoff` |
| Registering a stopped prover again gave `already_exists`, since `stopped` counted as a setting | The registration keeps that field | `TestStoppedProverCanBeRegisteredAgain` |

The cost: while a fault lasts, each new epoch drops the transfers that it accepts, and an invalid block can wait 30 s longer for its refusal.

The first attempt also waited for a prover that had crashed. `TestResumingProverExecutesTheBlocksItself` requires the refusal within 2 s there. So the only reachable
prover is still believed. It could prove nothing for that shard anyway, and a refusal drops no final transfer.
