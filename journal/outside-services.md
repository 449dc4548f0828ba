# S3, load balancers and systemd as they behave in production

A review against the services' own sources and newer releases found failures that a quiet SeaweedFS and HAProxy 2.6 do not show.

## A failed read was damage

One second of `503 SlowDown` ended a restore. minio-go's three attempts take under a second, and the shard store wraps every cause in `ErrUnavailable`,
which the restore took for a damaged snapshot. A test that fails each request of a restore in turn showed that for descriptors, blocks, states and index tables.
The same test found nothing in `--verify` and in the repair of snapshots.

`InstallSnapshot` now returns the location's own error, as `VerifySnapshot` did. The retries had three possible layers:

| Option | Verdict |
| --- | --- |
| More attempts in minio-go | They end at the response headers, and would also delay nodes, whose API calls wait 4 s at most |
| Keep the work directory, and resume in a second run | It needs an operator, and a format for partial work. It helps only `restore` |
| Repeat each request of a command, with backoff, for 10 minutes | Chosen. All commands open a location through one function |

A connection error is repeated only once the store has answered, so that a mistyped address fails at once. A directory's errors are not repeated, since the mount does that.

## Credentials

minio-go's usual chain ends with the instance metadata service, and its `IAM` provider falls back to that too. So one provider is selected by its variable, and none is a default.
Used directly, the providers have three traps. A missing token file wraps `fs.ErrNotExist`, which is the store's `ErrNotFound`, so an intact object would have been reported as missing.
A profile without keys sends anonymous requests. A failed refresh discards credentials that have a fifth of their lifetime left. A small wrapper removes all three.
A review found a fourth: the INI parser quotes a malformed line, such as `aws_secret_access_key SECRET`, and a node's history error reaches its log and every `read` token through `GetStatus`. The wrapper keeps only the kind of such an error.
The tests use a mock on loopback. ECS's relative URI and AWS's own STS have fixed addresses, and are untested.

## The upload lag

A node counted the lag from its own start, so a rolling restart hid an outage. That also held for a location that could be read and not written.
The node now reads the timestamp of the first block above the newest manifest. If it has read no manifest, it starts above the verified height, which the chain records.
That overstates the lag by the interval of the read-back, normally 10 minutes at most. `status` and the alert prefer a node that has the exact value.
Recording each upload on the chain would be exact, at one configuration change a second. A local file would not survive a replaced disk. The tasks still go by the observed
time, because their delays by rank would all have passed at once after a restart.
After `set-history` to an empty location, `status` therefore fails until the first upload ends: for 1.1 s after a load of 14 s at 2,000 transfers/s. That stays, since the location does lack them, and a grace period would hide an outage at each restart.

## Conditional writes

Two creations of one object detect a store that ignores `If-None-Match`, such as Google Cloud Storage. `init`, `set-history` and the first upload made that check. `backup` and `archive` did not,
and a restore from a backup only warned, although the successor object is all that keeps two restores from both becoming writable. All refuse now.
A check cannot find a store that ignores the condition only in some states, and a response names no version of MinIO. So older MinIO is excluded by the manual's list as well.

## Load balancers and hosts

- HAProxy 3.3 sends a call's `Host` as the TLS server name, and verifies that instead of `verifyhost`. Each server now has `sni`. On 2.6 the nodes then got their own names, and connections were still shared. No later version was at hand, so the test reads the file.
- nginx does not remove a Unix socket before it binds. An `ExecStartPre=` that deletes the files would need an edit of nginx's own unit, and 1.22 has no abstract sockets. The inner servers use loopback ports.
- minio-go replaces AWS hosts with dual-stack ones. That is now off unless the endpoint is one.
- The manual's `useradd` has a fixed UID, and its `ReadWritePaths=` the prefix `-`. Both follow from the manual pages, and neither was run on NFS or under systemd.
