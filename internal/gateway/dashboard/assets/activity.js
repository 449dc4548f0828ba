// Shows the node's counts of the last minute. The page keeps no history of its own.

/** @import {Activity} from "./api.js" */
import { drawChart } from "./chart.js";
import { formatInteger, formatTimeOfDay, setChildren } from "./elements.js";

/** The figures are means over the newest seconds. */
const figureSeconds = 5;

/** @param {Activity} second */
const countOutcomes = (second) => second.paymentCount + second.rejectionCount;

/**
 * @param {Activity[]} seconds
 * @param {(second: Activity) => number} getValue
 */
const sumValues = (seconds, getValue) => seconds.reduce((sum, second) => sum + getValue(second), 0);

/** @param {number} micros */
const formatMillis = (micros) => `${formatInteger(Math.round(micros / 1000))} ms`;

/** @param {Activity[]} activity */
export function renderActivity(activity) {
  const recent = activity.slice(-figureSeconds);
  for (const [id, field] of /** @type {const} */ ([["payment-rate", "paymentCount"], ["rejection-rate", "rejectionCount"]])) {
    const rate = sumValues(recent, (second) => second[field]) / recent.length;
    setChildren(id, [recent.length ? rate.toLocaleString("en-US", { maximumFractionDigits: rate < 10 ? 1 : 0 }) : "–"]);
  }
  const recentCount = sumValues(recent, countOutcomes);
  const latencySum = sumValues(recent, (second) => Number(second.meanLatencyMicros) * countOutcomes(second));
  setChildren("final-latency", [recentCount ? formatMillis(latencySum / recentCount) : "–"]);

  const payments = formatInteger(sumValues(activity, (second) => second.paymentCount));
  const rejections = formatInteger(sumValues(activity, (second) => second.rejectionCount));
  const longest = Math.max(0, ...activity.map((second) => Number(second.maxLatencyMicros)));
  setChildren("throughput-summary", [activity.length ? `Payments: ${payments}. Rejections: ${rejections}. Last ${activity.length} s.` : "No data, since this node does not hear from every shard."]);
  setChildren("latency-summary", [`From a block's opening to its ordering.${longest ? ` Longest: ${formatMillis(longest)}.` : ""}`]);

  const labels = activity.map((second) => formatTimeOfDay(second.time));
  const listMillis = (/** @type {"meanLatencyMicros" | "maxLatencyMicros"} */ field) =>
    activity.map((second) => (countOutcomes(second) ? Number(second[field]) / 1000 : undefined));
  drawChart("throughput", labels, [activity.map((second) => second.paymentCount), activity.map((second) => second.rejectionCount)]);
  drawChart("latency", labels, [listMillis("meanLatencyMicros"), listMillis("maxLatencyMicros")]);
}
