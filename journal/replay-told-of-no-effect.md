# A replayed payment was told that it had no effect

**Found by** a review of the design, and an independent test with curl. The case without the header was listed as a limit.

**Symptom.** curl repeated a request by itself after its connection broke. The first copy had paid. The one answer that curl reported was HTTP 401, since the token had been revoked meanwhile,
although the request had `Pollard-Replay: possible`. A seal gave 400 in the same way. Without the header, a rate limit gave 429 or `STATUS_REFUSED`.

**Cause.** Four places decided what "no effect" means, each with its own list of codes. The gateway's had only `resource_exhausted`. And the default was the unsafe one.

**Fix.** `rpc.refusalRules` is the one table of the gateway and the Go SDK. `test/resendrules/errors.json` has all 16 codes, and the tests of the gateway and of both SDKs run it.
A call is a possible replay unless it says `never`, so tunnels no longer mark their calls. The SDK's gRPC port had sent no header, and now does.

A permanent refusal is hidden only if its cause may be newer than an earlier copy:

- A token: for 15 minutes after its expiry, or after the node first saw its revocation. The configuration already has the digests of revoked tokens, so a restarted node knows them too, and counts from its start.
- A seal, a fence or a read-only copy: if the chain has one of the request's IDs, or cannot be read.

| Rejected | Why |
| --- | --- |
| Hide every 401 and every 400 | A caller with a wrong token, or with a new payment for a sealed cluster, would retry for ever |
| Answer the replay on a sealed cluster with the recorded receipts | A record may belong to another request with that ID. The restored cluster answers it |
| Look up the IDs of a revoked token | It would serve a read to a token that has been revoked, and miss a first copy that is still on its way |

**Limits.** A replay that comes more than 15 minutes after the token's end gets 401, as does one after 256 later revocations. A node without the imported references refuses a unique creation with 400, although another node may have run its first copy.

**Cost.** A caller without an SDK and without the header sees 503 and `STATUS_UNKNOWN` under overload. Its resend is the same.

**Tests.** `TestPossibleReplayIsToldOfNoEffectOnlyIfThatHoldsForEveryCopy`, and `TestPipelineKeepsItsPromisesInEveryOrderOfEvents`.
