// Shows the figures, the charts, the shards and the processes.

/** @import {Process, Status} from "./api.js" */
import { renderActivity } from "./activity.js";
import { formatGenesisAmount } from "./assets.js";
import { createTile, formatInteger, setChildren } from "./elements.js";
import { isShardDelayed } from "./health.js";

/** @param {Status} status */
export function renderStatus(status) {
  setChildren("chain", [`chain ${status.chainId.slice(0, 16)}, as seen by ${status.node}`]);
  // A node that has not reached the orderers reports no shards, and zeros.
  const hasChain = status.shards.length > 0;
  for (const [id, count] of Object.entries({ height: status.height, accounts: status.accountCount })) {
    setChildren(id, [formatCount(count, hasChain)]);
  }
  for (const [id, amount] of Object.entries({ supply: status.supply, transit: status.inTransit })) {
    setChildren(id, [hasChain ? formatGenesisAmount(amount) : "–"]);
  }
  renderActivity(status.activity);

  setChildren(
    "shards",
    status.shards.map((shard) => {
      const backlogSeverity = isShardDelayed(shard, status) ? "warning" : shard.unorderedBlocks > 0 ? "ok" : "idle";
      const tooltip = shard.problem || `epoch ${shard.epoch}, ${shard.inboxLag} unconsumed credits`;
      // Only the leader knows its backlog.
      const hasLeaderReport = shard.replicas?.some(({ node, state }) => node === shard.leader && state !== "unreachable") ?? true;
      return createTile(shard.problem ? "error" : backlogSeverity, `#${shard.shard}: ${formatCount(shard.unorderedBlocks, hasLeaderReport)}`, shard.leader, tooltip);
    }),
  );
  setChildren("processes", [
    ...status.orderers.map((orderer) => createProcessTile(orderer, `${orderer.role} in term ${orderer.term}`, orderer.waitingFor)),
    ...status.nodes.map((node) => createProcessTile(node, `leads ${formatCount(node.leaderCount, hasChain)} of ${node.replicaCount}`, node.draining ? "draining" : "")),
    ...status.provers
      .filter((prover) => !prover.revoked && !prover.stopped)
      .map((prover) => createProcessTile(prover, `${formatCount(prover.workerCount, prover.workerCount > 0)} workers`, "")),
  ]);
}

/**
 * @param {string | number} count
 * @param {boolean} isKnown
 */
function formatCount(count, isKnown) {
  return isKnown ? formatInteger(count) : "–";
}

/**
 * @param {Process} process
 * @param {string} detail
 * @param {string} warning
 */
function createProcessTile(process, detail, warning) {
  if (process.diskHung) {
    return createTile("error", process.name, "its disk hangs");
  }
  if (!process.reachable) {
    return createTile("error", process.name, "unreachable");
  }
  return createTile(warning ? "warning" : "ok", process.name, warning || detail);
}
