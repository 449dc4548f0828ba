import { parseInteger } from "./input.js";
import type { Integer } from "./transfers.js";

/** One fee account on each shard. A single one would get a credit of every payment, which is more than its shard can take. */
export class FeeAccounts {
  /** @param ids The account of each shard, in shard order. */
  constructor(readonly ids: readonly bigint[]) {
    for (const [shard, id] of ids.entries()) {
      if (Number(id % BigInt(ids.length)) !== shard)
        throw new Error(`fee account ${id} is not on shard ${shard}: its reference was already taken`);
    }
  }

  /** Returns the fee account on the shard of `payer`, so that the fee crosses no shard. */
  selectAccount(payer: Integer): bigint {
    return this.ids[Number(parseInteger(payer, "payer") % BigInt(this.ids.length))];
  }
}
