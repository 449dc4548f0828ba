# A new or restored cluster accepted a store that ignores If-None-Match

**Found by** an independent test of the operator's tools.

**How it showed.** Behind a proxy that answered 200 instead of 412, `up` and `restore` reported no problem. Fencing depends on that refusal. No loss was shown.

**Cause.** Only `set-history` checked conditional writes.

**Fix.** `init`, `up` and `restore` check them too. So does the first uploader, since `init` may have no access to the location.

**Cost.** Up to two small writes per check. A store that changes its behaviour later is not noticed.

**Tests.** `TestNewClusterNeedsConditionalWrites`, `TestFirstUploaderNeedsConditionalWrites`, `TestTakeoverNeedsConditionalWrites`.
