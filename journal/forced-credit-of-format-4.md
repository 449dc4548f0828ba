# A forced credit of block format 4 is diverted

It was noted in the design of [diversions](diversions.md), and is open. `TestKnownBugForcedCreditOfFormat4IsNotDiverted` shows it.

Such a credit has no mark, so its payee's shard cannot tell it from any other, and an incoming limit that precedes its consumption diverts it.
A fix must delay incoming limits until every credit of format 4 is consumed. None was built.
