import { createClient } from "@connectrpc/connect";
import { LedgerService } from "./gen/pollard/v1/service_pb.js";
import type { Receipt, Transfer } from "./gen/pollard/v1/transfer_pb.js";
import type { Node, Pool } from "./pool.js";
import { getReceipts } from "./submission.js";

/** A transfer encodes to less than 3 KiB, so this many fit into a request of 4 MiB. */
const maxMergedTransfers = 1024;

interface Batch {
  transfers: Transfer[];
  timeoutMs: number;
  receipts: Promise<Receipt[]>;
}

/**
 * Merges the single transfers of one turn of the event loop into requests (journal/typescript-sdk.md). A request has one
 * shard, so that a stalled shard delays no other, and no linked transfer, so that no caller's refusal spreads to another.
 */
export class Merger {
  readonly #pool: Pool;
  /** The batches that are not sent yet, by shard and endpoint. */
  readonly #batches = new Map<string, Batch>();

  constructor(pool: Pool) {
    this.#pool = pool;
  }

  async sendTransfer(node: Node, transfer: Transfer, timeoutMs: number): Promise<Receipt[]> {
    const key = `${this.#pool.findShard(transfer.from)} ${node.endpoint}`;
    let batch = this.#batches.get(key);
    if (!batch || batch.transfers.length === maxMergedTransfers) batch = this.#createBatch(key, node);
    const position = batch.transfers.push(transfer) - 1;
    batch.timeoutMs = Math.max(batch.timeoutMs, timeoutMs);
    return [(await batch.receipts)[position]];
  }

  #createBatch(key: string, node: Node): Batch {
    const receipts = new Promise(setImmediate).then(async () => {
      if (this.#batches.get(key) === batch) this.#batches.delete(key);
      const { transfers, timeoutMs } = batch;
      const response = await this.#pool.runCall(node, (transport, signal) =>
        createClient(LedgerService, transport).createTransfers({ transfers }, { signal, timeoutMs }),
      );
      return getReceipts(response, transfers.length);
    });
    const batch: Batch = { transfers: [], timeoutMs: 0, receipts };
    this.#batches.set(key, batch);
    return batch;
  }
}
