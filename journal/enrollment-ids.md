# Enrollment IDs replace revocation by time

**Problem.** The chain revoked certificates with [a bound on their start of validity](certificate-revocation.md). That compares the clock of the issuing machine
with the clock of whoever set the bound, and it needed four repairs: [a bound for a removal](registration-undoes-revocation.md), [one for prover keys](forgotten-prover-key-is-accepted.md),
and two [estimates of the true time](revocation-bound-lags-after-restore.md). Two expected failures remained. Reading the code showed a third fault of the same kind:
`certificates renew` gave the directory of a removed node a new date, with which `cluster add` accepted it.

| Option | Outcome |
| --- | --- |
| A better estimate of the time | Rejected. No estimate helps against a renewal, or against an issuing machine whose clock is ahead |
| An allowlist of serial numbers | Rejected. Each renewal would need an ordering majority |
| An allowlist of IDs | Rejected. A process with an old disk would refuse the members that it needs in order to recover, and a replacement could not vote before it is registered |
| A random ID for each config directory, and a set of retired IDs that only grows | Chosen |

None was timed. The check of a message is a map lookup and a binary search. A retired ID adds 29 bytes to the configuration and to each `GetRouting` answer.

**Design.** The ID is the `serialNumber` attribute of the certificate's subject, which earlier releases ignore, and a line of the prover's key file. The orderers refuse a
change that shortens the set, drops a member's ID without retiring it, or moves a stored bound. A member may keep a retired ID, so that a recovery can retire a
lost process and leave its place in the placements.

A certificate without an ID is valid only for a member without one. That rule is safe at a process that is behind: no such member is added in version 5, so every
configuration of that version lists all that will ever exist. A configuration of version 4 does not apply the rule.

## What retiring the member's ID alone would have missed

| Case | Rule |
| --- | --- |
| `issue --replace` runs twice, and the first directory is started but never registered. The bound had covered it | The file `enrollment` lists the overwritten IDs, and the registration retires them |
| A node is removed while it runs with an unregistered certificate | A removal still revokes the whole name, until that returns. `status` reports such a process |
| This release issues a certificate in version 4, whose configuration cannot store the ID | Each process states its ID in its `Hello`, and `finish-upgrade` records those |
| Such a certificate is also revoked in version 4 | The stored bounds apply to every certificate, with or without an ID. So a name that returns keeps its bound |
| Version 3 has removed a node or replaced a key, and a full stop activates version 4 with no bound for either. An independent test registered the removed directory before `finish-upgrade` | Such a registration needs an ID in version 4 already |
| A certificate with an ID belongs to a prover that version 4 has revoked, which `finish-upgrade` does not survey. The same test found it valid for ever | `finish-upgrade` sets a last bound for each revoked prover |
| An earlier release's `renew` drops the IDs, which would stop the whole cluster | A running process keeps its old certificate and reports the files as invalid. The file `enrollment` lets this release's `renew` repair them |
| `api.pem` has a node's name, but never an ID | Only a certificate of a Pollard authority needs one |

**Wrong guesses.** That a removal in version 4 could do without any time. Blocking the name for good breaks its documented return. Storing IDs as pseudo-names among the bounds
misses each call that a node of the previous release serves. So a removal in version 4 still sets a bound, from ledger time plus its greatest possible lag. It reads no clock of its node,
and errs only towards blocking the name for a while. A second guess was that an orderer hears its own state digest as it hears its own heartbeat. It does not, so the leader never counted as caught up until a test showed that.

**What remains.**

- A bound of version 4 stays a bound. It does not cover a directory that this release issued, that was removed before `finish-upgrade`, and that was renewed since. Registering that takes `cluster add` with the removed directory, and the certificate on the old machine stays revoked.
- The chain cannot retire an ID that it never learned: that of a directory which was never registered and has been deleted. Replacing the authority ends such a certificate.
- A node cannot see a certificate in `RegisterProcess`. A caller with the `cluster` scope can state any ID, as it can register any key.

**Tests.** `internal/gateway/admin/revocations_test.go`, `TestConfigChangeUndoesNoRevocation`, `internal/cluster/config/enrollment_test.go`, and on real processes
`TestRemovedConfigDirectoryStaysRevokedAfterItsRenewalAndTheReturnOfItsName` and `TestRevocationsBesideThePreviousReleaseOutlastTheUpgrade`.
