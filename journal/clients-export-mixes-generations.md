# A resumed export could join two histories

**Found by** a reading of the SDK, and then shown by an independent test of the clients.

**Symptom.** An export lost its node, and resumed on a restored cluster with the same endpoints, where its height meant another state.

**Cause.** `ExportAccounts` resumed with the height and the next ID, but without the generation.

**Fix.** It passes the generation of its last response, so the node answers `failed_precondition` if the height was lost.

**Test.** `TestExportDoesNotResumeInAnotherHistory`.
