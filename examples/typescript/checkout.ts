// A checkout on a generated client: reserve the estimate, capture the price less a fee, refund one item.
// Usage: node dist/checkout.js CLIENT_JSON SHOPPER MERCHANT
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import type { MessageInitShape } from "@bufbuild/protobuf";
import { timestampFromMs } from "@bufbuild/protobuf/wkt";
import { Code, ConnectError, createClient } from "@connectrpc/connect";
import { createGrpcTransport } from "@connectrpc/connect-node";
import { v7 as createId } from "uuid";
import { LedgerService } from "./gen/pollard/v1/service_pb.js";
import { Kind, type Receipt, Status, type TransferSchema } from "./gen/pollard/v1/transfer_pb.js";

if (process.argv.length !== 5) {
  console.error("usage: checkout CLIENT_JSON SHOPPER MERCHANT");
  process.exit(2);
}
const config: { endpoints: string[]; token: string; ca_certificate?: string } = JSON.parse(
  readFileSync(process.argv[2], "utf8"),
);
const [shopper, merchant] = process.argv.slice(3).map(BigInt);

const nodes = config.endpoints.map((baseUrl) =>
  createClient(LedgerService, createGrpcTransport({ baseUrl, nodeOptions: { ca: config.ca_certificate } })),
);
const callOptions = { headers: { Authorization: `Bearer ${config.token}` }, timeoutMs: 10_000 };
const maxAttempts = 20;
const permanentCodes = [Code.Unauthenticated, Code.PermissionDenied, Code.InvalidArgument, Code.NotFound];

/** Runs an idempotent request on one node after another, until it returns a value. */
async function callWithRetries<T>(request: (node: (typeof nodes)[0]) => Promise<T | undefined>): Promise<T> {
  let cause: unknown;
  for (let attempt = 0; attempt < maxAttempts; attempt++) {
    try {
      const result = await request(nodes[attempt % nodes.length]);
      if (result !== undefined) return result;
    } catch (error) {
      if (!(error instanceof ConnectError)) throw error;
      // The library reports a truncated response as InvalidArgument too.
      if (permanentCodes.includes(error.code) && !error.rawMessage.startsWith("protocol error")) throw error;
      cause = error;
    }
    await sleep(50 * attempt);
  }
  throw new Error(`no answer after ${maxAttempts} attempts; a transfer may still take effect under its ID`, { cause });
}

/** Returns the final receipt. Every attempt has the same ID, so the money moves at most once. */
function submitTransfer(transfer: MessageInitShape<typeof TransferSchema>): Promise<Receipt> {
  return callWithRetries(async (node) => {
    const [receipt] = (await node.createTransfers({ transfers: [transfer] }, callOptions)).receipts;
    if (receipt.status === Status.FINAL) return receipt;
    if (receipt.status === Status.REJECTED || (receipt.status === Status.REFUSED && receipt.retryAfterMs === 0)) {
      throw new Error(`transfer ${receipt.id} is ${Status[receipt.status]}: ${receipt.message || receipt.reason}`);
    }
    await sleep(receipt.retryAfterMs);
  });
}

// A unique reference names one account, so every run gets the same one. An ID of 0 means that it is not final yet.
const fees = await callWithRetries(async (node) => {
  const { ids } = await node.createAccounts({ accounts: [{ reference: "checkout fees", unique: true }] }, callOptions);
  return ids[0] || undefined;
});

// A real backend stores each ID with its order before it submits the transfer.
const hold = await submitTransfer({
  id: createId(),
  kind: Kind.HOLD,
  from: shopper,
  to: merchant,
  amount: 5000n,
  reference: "order 1042",
  expiresAt: timestampFromMs(Date.now() + 15 * 60_000),
});
const payment = await submitTransfer({
  id: createId(),
  kind: Kind.CAPTURE,
  from: shopper,
  holdId: hold.id,
  credits: [
    { to: merchant, amount: 4100n },
    { to: fees, amount: 100n },
  ],
  refunder: merchant, // The merchant may refund all 4,200, and then bears the fee.
});
await submitTransfer({ id: createId(), kind: Kind.REFUND, from: merchant, to: shopper, paymentId: payment.id, amount: 700n });

const { accounts } = await callWithRetries((node) => node.getAccounts({ ids: [shopper, merchant] }, callOptions));
console.log(`shopper ${accounts[0].balance}, merchant ${accounts[1].balance}, held ${accounts[0].held}`);
