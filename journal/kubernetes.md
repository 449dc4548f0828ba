# Kubernetes: first data, Secrets and rollouts

Two things kept a cluster from starting on Kubernetes. An orderer on an empty volume never starts a chain, and nobody can copy
`data/NAME` to a volume that does not exist yet. And a node's config directory has the opening balances, which fit no Secret.
The options were argued, not measured, unless a figure is given.

## An orderer's first data

[The first decision](cluster-directories.md) rejected a flag and a marker in the config, because both fire again after a loss. Everything that Helm
manages has that defect.

| Option | Verdict |
| --- | --- |
| The first data in a Secret, or a `post-install` Job | Rejected. Uninstall and install repeats it, a GitOps tool treats every sync as an install, and a Job may run twice |
| A marker object in Kubernetes | Rejected. It is lost with the namespace, together with the volumes |
| A permit that names the pods' UIDs | Rejected. A machine's reboot can wipe a local disk and run the same pod's init containers again |
| A permit for a random value on each volume | Safe, but an operator's step in the middle of the installation, which a script would repeat |
| A claim in the history location | An emptied location would grant it again |
| **A claim in the location, which needs a seed that only `init` writes** | Chosen |

`init --data-in-location` writes `seeds/CLUSTER_ID/origin` and no data directories. `pollard bootstrap` creates an orderer's data only if its
directory has none, the location has no manifest, the seed exists, and its conditional write of `seeds/CLUSTER_ID/claims/NAME` succeeds.

Why no second chain can start:

1. The claim precedes the data, and its content is a random value that only that run knows. So each orderer gets first data at most once.
2. A chain starts only when all five orderers reply and at most two are empty ([recovery](orderer-recovery.md)). It uses at least three of the five
   claims, and the rest cannot start another. That covers a second installation with the same Secrets elsewhere, too.
3. Nothing in the argument is Kubernetes state, so an upgrade, a rollback, a reinstallation and a retry are all the same case: another run.
4. An emptied or wrong location has no seed. No command writes one for an existing cluster ID, and `bootstrap` takes the location from the genesis, not from a flag.
5. If only the claims are deleted, the manifests refuse.

What remains: all volumes are lost, *and* the location is put back to its state between `init` and the first start. Nothing then remembers the chain.
That equals copying `data/NAME` to five empty disks today.

The price of "at most once" is that a crash between the claim and the data leaves that orderer empty. Two may be; with three, the chain
never starts, no payment exists, and `init` is run again. Keeping the random value on the volume would allow a retry, but a snapshot of that volume would be a permit.

| Case | Test |
| --- | --- |
| All volumes lost; then also after `helm upgrade`, `helm rollback`, and uninstall and install | `TestLifecycle` in test/kubernetes. The last three rounds delete the manifests first, so that only the claims protect |
| A retry after a failure at each request, and concurrent runs | `TestRetriedBootstrapGrantsAtMostOnce`, `TestConcurrentBootstrapsGrantOnce` |
| An emptied location, and deleted claims | `TestEmptiedLocationGrantsNoFirstData`, `TestStartedLedgerGrantsNoFirstDataAfterTheLossOfItsClaims` |
| A real S3 server | `TestFirstDataInS3` |

## Opening balances

The location already had a format for them, which the first upload wrote. Now `init` writes the same objects, and the seed names them. A location
without the seed, as after a move or a restore, supplies them from its manifest. A node checks each object's hash, the chain ID of the stored genesis and each
shard's root. The genesis does not cover the table of references, which has only its objects' hashes and its records' checksums, as in a restore.

| Option | Verdict |
| --- | --- |
| Read each shard from the location when it is needed | Rejected. Every lookup of an imported reference reads that table, and a restart would depend on the location |
| An init container downloads them | Rejected. A container restarts without its init containers, and a node whose directory was emptied would then run without the references |
| **The node downloads them into its data directory before it starts** | Chosen. A rename makes the download all or nothing |

One run with 40 million accounts in 64 shards, on 3 busy cores, with a directory as the location and a warm page cache: the config directory has 1.6 GB,
its Secret 7,339 bytes, and the node took 3.7 s and 428 MiB to download and verify the rest.

## Secrets and zones

One StatefulSet for each role would give every pod all keys of that role, and could not keep a pod in the zone that the chain records for it. So each
orderer and node has its own. Provers need one StatefulSet for the autoscaler. `subPathExpr` would show each only its own key, but such a mount gets no
update, so renewed certificates would never arrive. Any prover key can prove any block, so they share the volume.

## Rollouts

| Option | Verdict |
| --- | --- |
| `RollingUpdate` | Rejected. All StatefulSets would restart at once, and `/readyz` passes while replicas still catch up |
| A readiness probe that runs `pollard status` | Rejected. One problem would make every pod unready |
| **`OnDelete`, and a hook Job that evicts one pod and waits for the status** | Chosen. It needs four calls of the Kubernetes API, and so no client library |

A rule of "wait for health first" alone could never roll back a bad release, whose pod is the reason for the wait. Hence the two exceptions in `selectPod`.
The exception for stopped pods first held at every step. A rollout that was waiting on a bad image then gave that image to each pod that crashed meanwhile, past the disruption
budget. It now covers only the pods that were unready before the first restart.

## The autoscaler

The number of busy workers is useless as its input: a short pool puts more blocks under each proof, and looks just as busy. `pollard_dispatcher_required_workers`
is the rate of sealed blocks times the proof time. In the simulator it is within 10% of the expected 6.4 with 2 workers and with 64.

A registered prover that has never run counted as unreachable, which would block every rollout. The genesis can now list spare provers as stopped, a state that the chain already had.
With autoscaling the chart omits `replicas`, so that an upgrade does not reset it. Autoscaling is off by default because it needs a metric adapter.

## Wrong guesses

- The test first took an orderer's file `current/checkpoint` as the sign of a chain. A new orderer has none. The test now waits until an orderer reports all its peers as empty.
