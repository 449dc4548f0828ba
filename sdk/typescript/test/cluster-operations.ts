// Runs each operation of the SDK on a new cluster with 4 shards, whose accounts 1 to 8 have 1,000,000 of the asset PHP.
// Usage: node cluster-operations.js CLIENT_JSON
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import * as pollard from "../src/index.js";

const { Kind, Status } = pollard;
const config = JSON.parse(readFileSync(process.argv[2], "utf8"));
const ledger = new pollard.Ledger(config);

async function requireFinal(submission: Promise<pollard.Receipt[]>): Promise<void> {
  const [receipt] = await submission;
  assert.equal(receipt.status, Status.FINAL, `${receipt.reason} ${receipt.message}`);
}

async function collectValues<Value>(values: AsyncIterable<Value>): Promise<Value[]> {
  const collected = [];
  for await (const value of values) collected.push(value);
  return collected;
}

await test("operations", { concurrency: true }, async (context) => {
  await Promise.all([
    context.test("holds and refunds", async () => {
      const hold = await ledger.transfer({ ...pollard.createHold(1, 2, 100, new Date("2100-01-01")), externalId: "order 17" });
      await ledger.transfer(pollard.createHoldAdjustment(hold, 300));
      const payment = await ledger.transfer(pollard.createCapture(hold, { amount: 50, keepOpen: true }));
      const holds = await collectValues(ledger.iterateHolds(1));
      assert.deepEqual([holds.length, holds[0].id, holds[0].amount], [1, hold.id, 250n]);
      await requireFinal(ledger.freezeAccounts([{ account: 1, cause: 2 }]));
      await assert.rejects(ledger.transfer(pollard.createCapture(hold, { wholeHold: true })), /REJECTED: account_frozen/);
      await ledger.transfer(pollard.createCapture(hold, { amount: 7, keepOpen: true, force: true }));
      await requireFinal(ledger.unfreezeAccounts([{ account: 1, cause: 2 }]));
      await ledger.transfer(pollard.createVoid(hold));
      await ledger.transfer(pollard.createRefund(payment, 2, 20));
      const entries = await collectValues(ledger.iterateEntries({ account: 2, externalId: "order 17", limit: 1 }));
      assert.deepEqual(
        entries.map(({ kind, amount }) => [kind, amount]),
        [
          [Kind.CAPTURE, 50n],
          [Kind.CAPTURE, 7n],
          [Kind.REFUND, -20n],
        ],
      );
      const { balance, held, frozen } = await ledger.getAccount(1);
      assert.deepEqual([balance, held, frozen], [999_963n, 0n, false]);
    }),

    context.test("sweeps, closures and cancellations", async () => {
      assert.equal((await ledger.transfer(pollard.createSweep(3, 4))).amount, 1_000_000n);
      await requireFinal(ledger.closeAccounts([{ account: 3 }]));
      await assert.rejects(ledger.transfer({ from: 4, to: 3, amount: 1 }), /account_closed/);
      const key = { id: pollard.createId(), from: 4 };
      assert.equal((await ledger.cancelTransfers([key]))[0].reason, "cancelled");
      await assert.rejects(ledger.transfer({ ...key, to: 5, amount: 1 }), /REJECTED: cancelled/);
      await assert.rejects(ledger.transfer({ from: 4, to: 5, amount: 1, keepOpen: true }), /REFUSED: invalid: .*keepOpen/);
    }),

    context.test("a group across shards behind an unknown payer", async () => {
      const payers = [1_000_001, 1_000_001, 4];
      const receipts = await ledger.createTransfers(payers.map((from, index) => ({ from, to: 7, amount: 9_000_000, linked: index === 1 })));
      assert.deepEqual(
        receipts.map(({ status, reason }) => [status, reason]),
        [
          [Status.REFUSED, "unknown_account"],
          [Status.REFUSED, "unknown_account"],
          [Status.REJECTED, "insufficient_funds"],
        ],
      );
    }),

    context.test("limits", async () => {
      await ledger.setLimitProfile({ code: 7, dailyDebitLimit: 10 });
      await requireFinal(ledger.setAccountCodes([{ account: 5, code: 7 }]));
      await assert.rejects(ledger.transfer({ from: 5, to: 6, amount: 11 }), /exceeds_debit_limit/);
      await requireFinal(ledger.setAccountLimits([{ account: 5, dailyDebitLimit: 11 }]));
      await ledger.transfer({ from: 5, to: 6, amount: 11 });
    }),

    context.test("assets, with amounts above 2^53", async () => {
      await pollard.createClient(pollard.AdminService, ledger.transport).createAsset({ code: "PTS" });
      assert.deepEqual(
        (await ledger.listAssets()).map(({ code }) => code),
        ["PHP", "PTS"],
      );
      const issuer = await ledger.createAccount({ asset: "PTS", treasury: true });
      const request = { asset: "PTS", reference: "customer 1", unique: true };
      const customer = await ledger.createAccount(request);
      assert.equal(await ledger.createAccount(request), customer);
      assert.deepEqual(await ledger.findAccounts(["customer 1", "nobody"]), [customer, undefined]);
      const amount = 2n ** 55n + 1n;
      await requireFinal(ledger.setAccountLimits([{ account: issuer, overdraftLimit: amount }]));
      await ledger.transfer({ from: issuer, to: customer, amount });
      const [total] = (await ledger.getTotals({ asset: "PTS" })).totals;
      assert.deepEqual([total.balance, total.overdrawn], [amount, amount]);
    }),

    context.test("fee accounts", async () => {
      const fees = await ledger.createFeeAccounts({ reference: "fees" });
      assert.deepEqual(await ledger.createFeeAccounts({ reference: "fees" }), fees);
      await ledger.transfer({
        from: 7,
        credits: [
          { to: 8, amount: 97 },
          { to: fees.selectAccount(7), amount: 3 },
        ],
      });
      assert.deepEqual(
        (await ledger.getAccounts(fees.ids)).map(({ balance }) => balance),
        [0n, 0n, 0n, 3n],
      );
    }),

    context.test("configurations", async () => {
      const viaProxy = new pollard.Ledger({ ...config, via_proxy: true });
      await viaProxy.transfer({ from: 6, to: 8, amount: 1 });
      viaProxy.close();
      await assert.rejects(viaProxy.getAccount(1), /closed/);
      const payment = { from: 6, to: 8, amount: 1 };
      await assert.rejects(new pollard.Ledger({ ...config, token: "wrong" }).transfer(payment), /REFUSED: unauthenticated/);
      await assert.rejects(new pollard.Ledger({ ...config, ca_certificate: undefined }).transfer(payment), /REFUSED.*certificate/);
      await assert.rejects(ledger.getAccount(999), { code: pollard.Code.NotFound });
      await assert.rejects(ledger.watchTransfers({ cursor: "wrong" }).next(), { code: pollard.Code.InvalidArgument });
    }),
  ]);
});
