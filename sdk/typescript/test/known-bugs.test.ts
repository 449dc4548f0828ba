import { once } from "node:events";
import { type AddressInfo, connect, createServer } from "node:net";
import { type TestContext, test } from "node:test";
import { Status } from "../src/index.js";
import { type Handlers, openLedger, startNode, waitForever } from "./fake-node.js";
import { expectFailure } from "./known-bug.js";

const overspendingPayer = 21n;

/** As on a real node, a response waits for the slowest of its transfers. Those of overspendingPayer are never decided. */
const createTransfers: Handlers["createTransfers"] = ({ transfers }) =>
  transfers.some(({ from }) => from === overspendingPayer)
    ? waitForever()
    : { receipts: transfers.map(({ id, from, amount }) => ({ id, from, amount, status: Status.FINAL })) };

test("TestKnownBugTransferDoesNotWaitForAnotherPayer", async (context) => {
  const ledger = openLedger(context, await startNode(context, { createTransfers }));
  const payment = { from: 23, to: 2, amount: 1 };
  await ledger.transfer(payment);
  for (const amount of [1, 1000]) ledger.transfer({ from: overspendingPayer, to: 2, amount }, { timeoutMs: 2000 }).catch(() => {});
  await expectFailure(/ReceiptError: .* is UNKNOWN/, () => ledger.transfer(payment, { timeoutMs: 1000 }));
});

/** Passes 40 kB/s to `endpoint`. `onAbort` runs if the client closes a connection while its upload is queued. */
async function startSlowLink(context: TestContext, endpoint: string, onAbort: () => void): Promise<string> {
  const partBytes = 2000;
  const intervalMs = 50;
  const server = createServer((client) => {
    const node = connect(Number(new URL(endpoint).port), "127.0.0.1");
    let queue = Buffer.alloc(0);
    const timer = setInterval(() => {
      node.write(queue.subarray(0, partBytes));
      queue = queue.subarray(partBytes);
    }, intervalMs);
    client.on("data", (data: Buffer) => {
      queue = Buffer.concat([queue, data]);
    });
    client.on("close", () => {
      if (queue.length > partBytes) onAbort();
    });
    node.pipe(client);
    for (const socket of [client, node]) socket.on("error", () => {});
    context.after(() => {
      clearInterval(timer);
      for (const socket of [client, node]) socket.destroy();
    });
  });
  context.after(() => server.close());
  await once(server.listen(0, "127.0.0.1"), "listening");
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

test("TestKnownBugUploadOnASlowLinkCompletes", async (context) => {
  const controller = new AbortController();
  const endpoint = await startNode(context, { createTransfers });
  const startLink = () => startSlowLink(context, endpoint, () => controller.abort());
  const ledger = openLedger(context, await startLink(), await startLink());
  const transfers = Array(1000).fill({ from: 1, to: 2, amount: 1, reference: "r".repeat(512) });
  await expectFailure(/closed its connection during an upload/, async () => {
    await Promise.race([ledger.createTransfers(transfers, { timeoutMs: 60_000 }), once(controller.signal, "abort")]);
    if (controller.signal.aborted) throw new Error("the client closed its connection during an upload that made progress");
  });
});
