// Shows the figures, the problems, the shards and the processes.

/** @import {Process, Status} from "./api.js" */
import { createElement, createTile, formatInteger, getElement } from "./elements.js";

const blockIntervalMicros = 250_000;

/** @param {Status} status */
export function renderStatus(status) {
  getElement("chain").textContent = `chain ${status.chainId.slice(0, 16)}, as seen by ${status.node}`;
  const figures = { height: status.height, accounts: status.accountCount, supply: status.supply, transit: status.inTransit };
  for (const [id, value] of Object.entries(figures)) {
    getElement(id).textContent = formatInteger(value);
  }
  getElement("problems").replaceChildren(...status.problems.map((problem) => createElement("li", problem)));

  const normalBacklog = (2 * Number(status.proofTimeMicros)) / blockIntervalMicros + 4;
  getElement("shards").replaceChildren(
    ...status.shards.map((shard) => {
      const backlogSeverity = shard.unorderedBlocks > normalBacklog ? "warning" : shard.unorderedBlocks > 0 ? "ok" : "idle";
      const tooltip = shard.problem || `epoch ${shard.epoch}, ${shard.inboxLag} unconsumed credits`;
      return createTile(shard.problem ? "error" : backlogSeverity, `#${shard.shard}: ${shard.unorderedBlocks}`, shard.leader, tooltip);
    }),
  );
  getElement("processes").replaceChildren(
    ...status.orderers.map((orderer) => createProcessTile(orderer, `${orderer.role} in term ${orderer.term}`, orderer.waitingFor)),
    ...status.nodes.map((node) => createProcessTile(node, `leads ${node.leaderCount} of ${node.replicaCount}`, node.draining ? "draining" : "")),
    ...status.provers.filter((prover) => !prover.revoked).map((prover) => createProcessTile(prover, `${prover.workerCount} workers`, "")),
  );
}

/**
 * @param {Process} process
 * @param {string} detail
 * @param {string} warning
 */
function createProcessTile(process, detail, warning) {
  if (!process.reachable) {
    return createTile("error", process.name, "unreachable");
  }
  return createTile(warning ? "warning" : "ok", process.name, warning || detail);
}
