# One commit silently reverted three others

**Found by** an independent test of the wallet rules, which looked for a fix in the code and did not find it.

**Cause.** Commit 16d12a5 had the tree of an older base on top of a newer parent. It put back 31 files, among them the tests of the fixes, which became expected failures again. So every test passed.

**Fix.** The three commits were applied again. A search for every file that returned to an earlier content found no other case.

**No test can show it**, since the tests went back with the code. A comparison of the README's known issues with the marks in the tests would have.
