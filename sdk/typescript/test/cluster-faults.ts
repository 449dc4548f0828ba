// Pays until standard input ends, while test/wallet/typescript_test.go injects faults. It then checks every receipt against
// a lookup, the feed and the statements, and checks the closing balances. The accounts must have no history.
// Usage: node cluster-faults.js CLIENT_JSON ACCOUNT_COUNT
import assert from "node:assert/strict";
import { createId, Kind, Ledger, type NewTransfer, type Receipt, type ReceiptError, Status, type TransferEvent } from "../src/index.js";

const ledger = new Ledger(process.argv[2]);
const accounts = Array.from({ length: Number(process.argv[3]) }, (_, index) => BigInt(index + 1));
const expectedBalances = new Map((await ledger.getAccounts(accounts)).map(({ id, balance }) => [id, balance]));
const batches: { transfers: NewTransfer[]; receipts: Receipt[] }[] = [];
const excessiveAmount = 2n ** 62n;

const events = new Map<string, TransferEvent>();
const feed = ledger.watchTransfers({ fromHeight: 1, includeRejected: true });
const lastId = createId();
async function readFeed(): Promise<void> {
  for await (const response of feed) {
    for (const event of response.events) {
      if (event.transfer?.kind !== Kind.TRANSFER) continue;
      assert.ok(!events.has(event.transfer.id), `the feed has repeated ${event.transfer.id}`);
      events.set(event.transfer.id, event);
    }
    if (events.has(lastId)) return;
  }
}

/** Each line of input asks for one line of output, which follows once every payer has completed two more calls. */
const callCounts = accounts.map(() => 0);
let awaitedCounts: number[] | undefined;
process.stdin.on("data", () => {
  awaitedCounts = callCounts.map((count) => count + 2);
});

/** A third of the payers send single transfers, a third batches, and a third a linked group that may span shards. */
async function runPayer(from: bigint, index: number): Promise<void> {
  while (!process.stdin.readableEnded) {
    const round = callCounts[index] + index;
    const transfers: NewTransfer[] = [1, 2, 3, 4].map((position) => ({
      id: createId(),
      from,
      to: accounts[(index + position) % accounts.length],
      amount: position === 2 && round % 4 === 0 ? excessiveAmount : BigInt(position),
    }));
    if (index % 3 === 2) {
      transfers[1].linked = true;
      transfers[2].from = accounts[(index + 1) % accounts.length];
    }
    if (index % 3 === 0) {
      const paySingle = async (transfer: NewTransfer) => {
        batches.push({ transfers: [transfer], receipts: [await ledger.transfer(transfer).catch((error: ReceiptError) => error.receipt)] });
      };
      await Promise.all(transfers.map(paySingle));
    } else {
      batches.push({ transfers, receipts: await ledger.createTransfers(transfers) });
    }
    callCounts[index]++;
    if (awaitedCounts?.every((count, payer) => callCounts[payer] >= count)) {
      awaitedCounts = undefined;
      console.log("progress");
    }
  }
}

async function runPayers(): Promise<void> {
  await Promise.all(accounts.map(runPayer));
  await ledger.createTransfers([{ id: lastId, from: 1, to: 2, amount: excessiveAmount }]);
}
await Promise.all([readFeed(), runPayers()]);

const expectedEntries = new Map(accounts.map((id) => [id, new Map<string, bigint>()]));
for (const { transfers, receipts } of batches) {
  const previousEvents = new Map<bigint, TransferEvent>();
  for (const [index, { id, from, to = 0, amount = 0 }] of transfers.entries()) {
    const mustFail = amount === excessiveAmount || (transfers[index - 1]?.linked && transfers[index - 1].amount === excessiveAmount);
    const receipt = receipts[index];
    const event = events.get(id);
    assert.deepEqual([receipt.id, receipt.status], [id, mustFail ? Status.REJECTED : Status.FINAL], `${receipt.reason} ${receipt.message}`);
    assert.ok(event, `the feed lacks ${id}`);
    assert.deepEqual([event.status, event.height], [receipt.status, receipt.height]);
    const previous = previousEvents.get(receipt.from);
    const isInOrder =
      !previous || previous.height < event.height || (previous.height === event.height && previous.position < event.position);
    assert.ok(isInOrder, `transfer ${index} of account ${from} has overtaken an earlier one`);
    previousEvents.set(receipt.from, event);
    if (mustFail) continue;
    for (const [account, change] of [
      [BigInt(from), -BigInt(amount)],
      [BigInt(to), BigInt(amount)],
    ]) {
      expectedBalances.set(account, (expectedBalances.get(account) ?? 0n) + change);
      expectedEntries.get(account)?.set(id, change);
    }
  }
}
const receipts = batches.flatMap((batch) => batch.receipts);
assert.equal(events.size, receipts.length + 1);
const summarizeReceipt = ({ id, status, reason, height }: Receipt) => [id, status, reason, height];
for (let start = 0; start < receipts.length; start += 1000) {
  const page = receipts.slice(start, start + 1000);
  assert.deepEqual((await ledger.getTransfers(page)).map(summarizeReceipt), page.map(summarizeReceipt));
}
assert.deepEqual(new Map((await ledger.getAccounts(accounts)).map(({ id, balance }) => [id, balance])), expectedBalances);
for (const account of accounts.slice(0, 6)) {
  // The escrow of a rejected group and its return sum to 0.
  const changes = new Map<string, bigint>();
  for await (const { id, paymentId, amount } of ledger.iterateEntries({ account, limit: 16 })) {
    changes.set(paymentId || id, (changes.get(paymentId || id) ?? 0n) + amount);
  }
  assert.deepEqual(new Map([...changes].filter(([, change]) => change !== 0n)), expectedEntries.get(account));
}
console.log(`checked ${receipts.length} receipts`);
