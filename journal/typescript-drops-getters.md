# The TypeScript SDK dropped getters, and read a foreign Date as 1970

**Found by** an independent test that followed public reports against other libraries. A profile whose limit was a class's getter was set without that limit, a capture lost `keepOpen`, and a `Date` from another
realm made a hold expire in 1970. All of these pass `tsc --strict`.

**Cause.** The SDK copied own enumerable properties, in `parseInput` and in three spreads, and tested `instanceof Date`. Any object without own properties was a valid empty message.

**Fix.** One function, `readFields`, reads each field of the schema by name, and every spread of a caller's object goes through it. It refuses a `Map`, a `Promise` and other built-in objects. A time is a `Date` of any realm, or has `seconds`.
Refusing every class instance would have been shorter, but would break callers whose plain classes work today.

A review had also found that `getTransfers` dropped a key's `epoch`, so that a dropped transfer was `NOT_FOUND` here and `DROPPED` in Go. It is passed on now.

**Tests.** The last two of `sdk/typescript/test/ledger.test.ts`.
