# A late hold stays in the new sum after its void

A [scripted midnight](outside-check-of-groups-and-holds.md) found it. It is open, and `TestKnownBugVoidOfALateHoldGivesItsAmountBack` shows it. The options below were designed, and none was built.

**Cause.** A hold gives its amount back only to the sum whose serial number it has. A new period's sum starts from the late debits under a new serial number. A release before the period's first debit lowers only the ended sum, which is a mere cap on the late debits.
A returned escrow has the same fault.

| Option | Objection |
| --- | --- |
| Holds never count as late | The holds that become final in one day could exceed its limit |
| Keep the serial number | A hold that was not late would free an amount that the new sum never had |
| The body lists the late holds when a sum restarts, and execution gives them the new serial number | It misses a hold that was released before the restart, which a new leader cannot find in the period's first blocks |
| As before, and the release of a late hold restarts the sum too | Exact for holds. Voids, captures and expiries must then wait for the late debits, and so for the history location. The return of an escrow is a credit, which cannot wait |
