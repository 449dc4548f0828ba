// Derives throughput and latency from the chain's headers, so they cover the whole cluster.

/** @import {Block} from "./api.js" */
import { callMethod } from "./api.js";
import { drawChart } from "./chart.js";
import { formatInteger, getElement } from "./elements.js";

const windowSeconds = 60;
const pageSize = 1000;
/** The most blocks that one update reads: windowSeconds of 64 busy shards. */
const maxBlocksPerUpdate = 16_000;

/** @type {Map<number, {operationCount: number, latencies: number[]}>} The blocks ordered in each Unix second. */
const buckets = new Map();
/** @type {Map<number, number>} Each shard's inbox cursor after its newest block. */
const inboxCursors = new Map();
let nextHeight = 1;
/** Ledger time less this browser's time, in milliseconds. */
let clockOffset = 0;

/** @param {Block} block */
function recordBlock(block) {
  const previousCursor = block.number === "1" ? 0 : inboxCursors.get(block.shard);
  inboxCursors.set(block.shard, Number(block.inboxCursor));
  if (previousCursor === undefined) {
    return;
  }
  const orderedAt = Date.parse(block.orderedAt);
  const second = Math.floor(orderedAt / 1000);
  const bucket = buckets.get(second) ?? { operationCount: 0, latencies: [] };
  buckets.set(second, bucket);
  bucket.operationCount += block.weight - (Number(block.inboxCursor) - previousCursor);
  bucket.latencies.push(orderedAt - Date.parse(block.executedAt));
}

/** @param {number} height The chain's current height. */
export async function updateTimeline(height) {
  const isFirstUpdate = nextHeight === 1;
  if (height - nextHeight > maxBlocksPerUpdate) {
    nextHeight = height - maxBlocksPerUpdate;
    inboxCursors.clear();
  }
  while (nextHeight <= height) {
    const { blocks } = await callMethod("ListBlocks", { fromHeight: nextHeight, limit: pageSize });
    const newest = blocks.at(-1);
    if (!newest) {
      break;
    }
    blocks.forEach(recordBlock);
    nextHeight += blocks.length;
    if (!isFirstUpdate) {
      clockOffset = Date.parse(newest.orderedAt) - Date.now();
    }
  }
  renderTimeline(Math.floor((Date.now() + clockOffset) / 1000) - windowSeconds);
}

/** @param {number} firstSecond */
function renderTimeline(firstSecond) {
  for (const second of buckets.keys()) {
    if (second < firstSecond) {
      buckets.delete(second);
    }
  }
  const visible = Array.from({ length: windowSeconds }, (_, index) => buckets.get(firstSecond + index));
  const rates = visible.map((bucket) => bucket?.operationCount ?? 0);
  const latencies = visible.map((bucket) => bucket?.latencies.toSorted((a, b) => a - b) ?? []);
  getElement("rate").textContent = formatInteger(Math.round(rates.slice(-5).reduce((sum, rate) => sum + rate) / 5));
  drawChart("throughput", [rates]);
  drawChart("latency", [latencies.map((sorted) => sorted.at(-1)), latencies.map((sorted) => sorted.at(sorted.length / 2))]);
}
