# Two gaps in the checks of a token

**Found by** an independent test of the clients, together with [the refused sign-up](wallet-refused-signup-binds-reference.md).

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| An `admin` token with `--payers 5` gave account 7 a permanent reference | A reservation has its account in `To`, and only `From` was checked | `LoadReferences` fails with `permission_denied` before it submits anything | `TestLoadReferencesNeedsThePayer` |
| A token with `account_control,treasury` could force a debit of an ordinary account, but not cancel it | `TreasuryOnly` was set for every token with `treasury` and without `transfer` | It is not set for the cancellations of a token with `account_control` | `TestAccountControlCancelsForAnyAccountAlsoWithTheTreasuryScope` |

Neither changes a format or a peer message.
