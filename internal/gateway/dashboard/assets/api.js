// The parts of pollard.v1.LedgerService that the page uses. JSON carries 64-bit integers as strings.

/**
 * @typedef {{
 *   shard: number, leader: string, epoch: string, unorderedBlocks: number, inboxLag: string, problem: string,
 *   replicas?: {node: string, state: string}[],
 * }} Shard
 * @typedef {{name: string, reachable: boolean, diskHung?: boolean}} Process
 * @typedef {{time: string, paymentCount: number, rejectionCount: number, meanLatencyMicros: string, maxLatencyMicros: string}} Activity
 * @typedef {{
 *   height: string, chainId: string, node: string, supply: string, inTransit: string, accountCount: string, orderingLeader: string,
 *   proofTimeMicros: string, readOnly: boolean, sealed: boolean, assets?: Asset[], problems: string[], shards: Shard[], activity: Activity[],
 *   orderers: (Process & {role: string, term: string, waitingFor: string})[],
 *   nodes: (Process & {endpoint: string, draining: boolean, replicaCount: number, leaderCount: number})[],
 *   provers: (Process & {revoked: boolean, stopped: boolean, workerCount: number})[],
 * }} Status
 * @typedef {{height: string, orderedAt: string, proofDurationMicros?: string, proofBlockCount?: number}} Block
 * @typedef {{
 *   kind: string, from: string, to: string, amount: string, reference: string, expiresAt?: string, holdId: string, paymentId: string,
 *   credits: {to: string, amount: string}[], code?: number, externalId?: string, counterparty?: string, upTo?: boolean,
 * }} Transfer
 * @typedef {{
 *   id: string, from: string, status: string, reason: string, message: string, shard: number, epoch: string, number: string,
 *   height: string, amount?: string, holdEnding?: string, transfer?: Transfer, refundedAmount?: string, caller?: string,
 * }} Receipt
 * @typedef {{block?: Block, payments: {to: string, amount: string, shard: number, consumedIn?: Block}[]}} Trace
 * @typedef {{
 *   id: string, balance: string, held: string, available: string, overdrawn: string, overdraftLimit: string, dailyDebitLimit?: string,
 *   monthlyDebitLimit?: string, dailyCreditLimit?: string, monthlyCreditLimit?: string, maxBalance?: string,
 *   code?: number, freezeCauses?: number[], frozen: boolean, closed: boolean, treasury: boolean,
 *   asset?: string, incoming: string,
 * }} Account
 * @typedef {{code: string, scale: number}} Asset
 * @typedef {Pick<Account, "asset" | "code" | "dailyDebitLimit" | "monthlyDebitLimit" | "dailyCreditLimit" | "monthlyCreditLimit" | "maxBalance">} Profile
 * @typedef {{id: string, to: string, amount: string, expiresAt?: string, reference: string, payer?: string}} Hold
 * @typedef {{
 *   time: string, id: string, from: string, kind: string, counterparty: string, amount: string, balance: string, overdrawn: string, reference: string,
 *   holdId: string, paymentId: string,
 * }} Entry
 * @typedef {{
 *   GetStatus: Status, GetTransfers: {receipts: Receipt[]}, TraceTransfer: Trace, FindAccounts: {ids: string[]},
 *   GetAccounts: {height: string, accounts: Account[]}, ListHolds: {holds: Hold[], nextPageToken: string},
 *   ListEntries: {entries: Entry[], nextPageToken: string},
 *   GetLimitProfiles: {profiles: Profile[]},
 * }} Responses
 */

/** Above the 5 s for which a node waits for a shard, so that its error arrives. */
const timeoutMillis = 7000;
const rateLimitDelayMillis = 300;
const maxAttemptCount = 8;

/** A failed call. code is one of Connect's, and "unavailable" if no node has answered. */
export class CallError extends Error {
  /**
   * @param {string} code
   * @param {string} message
   */
  constructor(code, message) {
    super(message);
    this.code = code;
  }
}

/** @param {number} millis */
export function sleep(millis) {
  return new Promise((resolve) => setTimeout(resolve, millis));
}

/**
 * Calls a method, by default with the token of this browser tab. It fails only with a CallError.
 * @template {keyof Responses} Method
 * @param {Method} method
 * @param {object} request
 * @returns {Promise<Responses[Method]>}
 */
export async function callMethod(method, request, token = sessionStorage.getItem("token")) {
  for (let attemptCount = 1; ; attemptCount++) {
    const response = await fetch(`pollard.v1.LedgerService/${method}`, {
      method: "POST",
      headers: { "Content-Type": "application/json", Authorization: `Bearer ${token}` },
      body: JSON.stringify(request),
      signal: AbortSignal.timeout(timeoutMillis),
    }).catch((/** @type {Error} */ error) => {
      throw new CallError("unavailable", error.name === "TimeoutError" ? "the node does not answer" : "this browser cannot reach the node");
    });
    // A load balancer's error page is not JSON.
    const body = await response.json().catch(() => undefined);
    if (response.ok && body) {
      return body;
    }
    if (response.status !== 429 || attemptCount === maxAttemptCount) {
      throw new CallError(body?.code ?? "unavailable", body?.message ?? `the endpoint answers with HTTP status ${response.status} and no data`);
    }
    await sleep(rateLimitDelayMillis);
  }
}

/**
 * Returns the entries of all pages.
 * @param {object} request
 */
export async function listEntries(request) {
  const entries = [];
  let pageToken = "";
  do {
    const page = await callMethod("ListEntries", { ...request, pageToken });
    entries.push(...page.entries);
    pageToken = page.nextPageToken;
  } while (pageToken);
  return entries;
}
