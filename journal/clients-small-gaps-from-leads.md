# Commands that hid a result, or reported success without one

**Found by** a reading of the commands, and then shown by an independent test of the clients.

| Symptom | Cause | Fix |
| --- | --- | --- |
| With a full standard output, `pollard transfer` exited 1 after a final payment and never showed its ID | The write's error replaced the receipt | The error holds the receipt, also for a closed pipe |
| The lookup of a limit change had no limits | `Transfer` has no such fields | `Receipt.limits` |
| `pollard receipt` exited 0 for a refused lookup | It printed any receipt as a success | It exits 1 |
| `pollard submit` exited 0 for `{}` | The SDK sends nothing for an empty batch | It exits 1 |
| `pollard statement` exited 0 with `--from-height` far above `--height` | No check | It exits 1. A period that starts directly after its last height is still empty |

**Tests.** `TestReceiptThatCannotBePrintedIsInTheError`, `TestLookupOfALimitChangeHasItsLimits`, `TestCommandWithoutAResultFails`.
