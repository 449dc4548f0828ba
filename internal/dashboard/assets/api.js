// The parts of pollard.v1.LedgerService that the page uses. JSON carries 64-bit integers as strings.

/**
 * @typedef {{shard: number, leader: string, epoch: string, unorderedBlocks: number, inboxLag: string, problem: string}} Shard
 * @typedef {{name: string, reachable: boolean}} Process
 * @typedef {{
 *   height: string, chainId: string, node: string, supply: string, inTransit: string, accountCount: string,
 *   proofTimeMicros: string, problems: string[], shards: Shard[],
 *   orderers: (Process & {role: string, term: string, waitingFor: string})[],
 *   nodes: (Process & {draining: boolean, replicaCount: number, leaderCount: number})[],
 *   provers: (Process & {revoked: boolean, workerCount: number})[],
 * }} Status
 * @typedef {{
 *   height: string, shard: number, number: string, executedAt: string, orderedAt: string, weight: number,
 *   inboxCursor: string, proofDurationMicros: string, proofBlockCount: number,
 * }} Block
 * @typedef {{
 *   receipt: {status: string, reason: string, shard: number, epoch: string, number: string}, block?: Block,
 *   payments: {to: string, amount: string, shard: number, consumedIn?: Block}[],
 * }} Trace
 * @typedef {{GetStatus: Status, ListBlocks: {blocks: Block[]}, TraceTransfer: Trace}} Responses
 */

export class AuthenticationError extends Error {}

/**
 * Calls a method with the token of this browser tab.
 * @template {keyof Responses} Method
 * @param {Method} method
 * @param {object} request
 * @returns {Promise<Responses[Method]>}
 */
export async function callMethod(method, request) {
  const response = await fetch(`pollard.v1.LedgerService/${method}`, {
    method: "POST",
    headers: { "Content-Type": "application/json", Authorization: `Bearer ${sessionStorage.getItem("token")}` },
    body: JSON.stringify(request),
    signal: AbortSignal.timeout(10_000),
  });
  const body = await response.json();
  if (!response.ok) {
    const ErrorType = response.status === 401 || response.status === 403 ? AuthenticationError : Error;
    throw new ErrorType(body.message);
  }
  return body;
}
