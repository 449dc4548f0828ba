# `cluster add` reported a removed node as added, and took another cluster's directory

**Found by** an independent test of the operator's tools.

**Symptom.** After `cluster remove node-4`, a `cluster add` that was still waiting printed "node-4 is in the cluster". `cluster replace
prover-1` with another cluster's config directory replaced the live prover's key, and no payment became final.

**Cause.** `add` took the end of the rebalance for success, and cancelled moves end it too. The registration carried nothing that named its cluster.

**Fix.** `add` and `replace` end by checking that the node is in the configuration and not draining. My first version read one
status, which a node that lags the registration would have answered with a false failure, so the check waits for that configuration
version. `RegisterProcessRequest` has `cluster_id`, and a node refuses another's. The chain ID would not do, since a restored cluster shares it with the original.

**Cost.** One status call. A node of an earlier release ignores the new field.

**Test.** `TestAddFailsUnlessTheProcessJoins`.
