// Shows one transfer's progress from accepted to proven, ordered and consumed.

/** @import {Block, Trace} from "./api.js" */
import { callMethod } from "./api.js";
import { createTile, formatInteger, getElement } from "./elements.js";

const pollIntervalMillis = 250;
let searchCount = 0;

/**
 * Polls until the transfer can make no more progress, or until the next search.
 * @param {string} id
 * @param {string} from
 */
export async function followTransfer(id, from) {
  const search = ++searchCount;
  for (let isComplete = false; !isComplete; ) {
    let tiles;
    try {
      const trace = await callMethod("TraceTransfer", { id, from });
      tiles = createStageTiles(trace);
      isComplete = Boolean(trace.block) && trace.payments.every((payment) => payment.consumedIn);
    } catch (error) {
      tiles = [createTile("error", "Search failed", /** @type {Error} */ (error).message)];
      isComplete = true;
    }
    if (search !== searchCount) {
      return;
    }
    getElement("trace").replaceChildren(...tiles);
    await new Promise((resolve) => setTimeout(resolve, pollIntervalMillis));
  }
}

/** @param {Block} block */
function describeOrdering(block) {
  return `height ${formatInteger(block.height)}, ${new Date(block.orderedAt).toISOString()}`;
}

/** @param {Trace} trace */
function createStageTiles({ receipt, block, payments }) {
  if (receipt.number === "0") {
    return [createTile("warning", receipt.status, receipt.reason || `shard ${receipt.shard}`)];
  }
  const location = `shard ${receipt.shard}, block ${receipt.number}, epoch ${receipt.epoch}`;
  const executed = receipt.reason ? createTile("error", `Rejected: ${receipt.reason}`, location) : createTile("ok", "Accepted", location);
  if (!block) {
    return [executed, ...["Proven", "Ordered", "Consumed"].map((stage) => createTile("idle", stage, "waiting"))];
  }
  const proofMillis = Math.round(Number(block.proofDurationMicros) / 1000);
  return [
    executed,
    createTile("ok", "Proven", `in ${proofMillis} ms; blocks in the proof: ${block.proofBlockCount}`),
    createTile("ok", "Ordered", describeOrdering(block)),
    ...payments.map(({ to, amount, shard, consumedIn }) => {
      const payment = `${formatInteger(amount)} to ${to}, shard ${shard}`;
      return consumedIn
        ? createTile("ok", `Consumed: ${payment}`, describeOrdering(consumedIn))
        : createTile("idle", `Incoming: ${payment}`, "final and spendable; waiting for the payee's block");
    }),
  ];
}
