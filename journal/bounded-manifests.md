# The uploader removes old manifests

**Problem.** The upload writes a chunk and a manifest each second: 61 million objects a year, of which nothing was ever deleted. The chunks are the history. Of the manifests only the newest ones are read, and each has
about 70 spans, so at a low rate they are most of the location's bytes.

| Option | Verdict |
| --- | --- |
| Write a manifest less often | It is the recovery point, and the heartbeat after which a standby takes the upload over |
| Overwrite a ring of slots, which needs no right to delete | The creation of a free number is what orders the writers. A slot would need `If-Match`, which a directory lacks, and a paused writer could overwrite the newest one |
| A lifecycle rule of the store | It goes by age, and would delete the last manifest of an idle or lost cluster |
| Put each chunk into its manifest | It halves the objects and bounds nothing |
| Delete after an opt-in | The default would stay unbounded |
| **Delete by default, far behind the verified manifest, if the credentials allow it** | Chosen |

A location then has about 100,000 manifests for each generation, plus those since the last read-back. Without the right to delete, no design bounds them, by the second row. The upload then works as before, and logs one line a day.

| Trap | Why it is safe |
| --- | --- |
| Searches through old manifests | The rewind and the search past damage go back 64 from the verified one, and `set-history` to that of the newest snapshot, at most 8,192 |
| A read-only copy never changes its verified manifest | It reads through the newest one, after comparing the chain hash at its own height |
| A paused writer | Each commit first reads the writer's previous manifest, and the removal goes from the oldest on, so that one is missing |
| One that is paused between that read and its write | It creates a stray manifest of final blocks below the newest. Readers take the greatest number, its own next poll finds it below the verified one, and the next step removes the stray |
| A repair that lasts longer than a day | It lists the location before it commits |
| A location that has lost its newest manifests | Nothing is removed while the newest one is below the verified one |
| Earlier releases | The shared prefix is left alone |

The limit is a number and not the retention, so a retention of seconds does not bring these cases within a pause of seconds.

**Not tested:** a deletion in a real S3 store, and a real cluster that reaches the limit. The tests build such a location.
