# The PostgreSQL sink trusted its destination

**Found by** independent tests that did to the database what PostgreSQL's manual describes.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| After `pg_restore --clean` of the three tables, 20 payments were 40 rows | `pollard_entries` had a `BEGIN ATOMIC` body, so the table could not be dropped. The restore went on without its primary key, and reset the checkpoint | A quoted body. `Open` refuses a table without a unique key, or with a row above the checkpoint | `TestOpenRefusesTablesThatWouldRepeatEvents` |
| After the table was partitioned, `pollard_entries` summed 50 of 100 | That body follows a renamed table, and the sink writes by name | The body names the table with its schema. `Open` replaces a function that is missing, is of release 5 or names another schema | `TestEntriesReadTheTableThatTheSinkWrites` |
| After a failover to a lagging replica, 10 of 20 payments were missing at a lag of under 1 s | An idle sink never touched the destination | It commits its unchanged checkpoint every 5 s, and the compare-and-swap of that commit finds the rollback | `TestIdleSinkOutlastsARollbackAndARefusedLogin` |
| A running sink exited after 3 s of `NOLOGIN` | Errors of access were permanent at any time | They end only a start | The same |
| The second start behind PgBouncer exited | Named prepared statements outlive a pooler's client | Only unnamed ones | `TestSessionNamesNoPreparedStatement` |
| A sink with a rotated login waited behind a cut-off `COPY` | It ended only transactions of its own role | It ends each one that it may signal | `TestOpenEndsTheTransactionOfAnotherRole` |

`BEGIN ATOMIC` had been chosen so that a reader's `search_path` could not select another ledger's table. A qualified name does that too.
`SET search_path FROM CURRENT` would keep PostgreSQL from inlining the function, and so from using the indexes for a caller's conditions.

A role that does not own the function of release 5 leaves it alone while it still reads the right table, so that such a deployment keeps starting.

**The qualified name caused a bug,** which an independent test found: after a schema was renamed and a new sink took its old name, the retired function summed the new table, 7 instead of 100.
The start of that new sink is what makes the answer wrong instead of an error, so `Open` now rewrites such functions, or refuses (`TestEntriesOfARenamedSchemaReadItsOwnTable`). A function cannot learn its own schema in SQL.

**Cost.** Four catalog queries at each start, and one small transaction every 5 s on an idle ledger. In Kafka that is 17,000 more commit markers a day.

**Not fixed.** The Kafka sink has no compare-and-swap, so it does not notice records that its brokers lose after a commit.
