// A checkout: reserve the estimate, capture the price less a fee, refund one item.
// Usage: node dist/checkout.js CLIENT_JSON SHOPPER MERCHANT
import { createCapture, createHold, createRefund, Ledger } from "@pollard-pay/client";

if (process.argv.length !== 5) {
  console.error("usage: checkout CLIENT_JSON SHOPPER MERCHANT");
  process.exit(2);
}
const ledger = new Ledger(process.argv[2]);
const [shopper, merchant] = process.argv.slice(3).map(BigInt);

// Every run gets the same accounts, one on each shard.
const fees = await ledger.createFeeAccounts({ reference: "checkout fees" });

// A real backend stores each transfer's ID with its order before it submits the transfer.
const expiresAt = new Date(Date.now() + 15 * 60_000);
const hold = await ledger.transfer({ ...createHold(shopper, merchant, 5000n, expiresAt), reference: "order 1042" });
const credits = [
  { to: merchant, amount: 4100n },
  { to: fees.selectAccount(shopper), amount: 100n },
];
// The merchant may refund all 4,200, and then bears the fee.
const payment = await ledger.transfer(createCapture(hold, { credits, refunder: merchant }));
await ledger.transfer(createRefund(payment, merchant, 700n));

const accounts = await ledger.getAccounts([shopper, merchant]);
console.log(`shopper ${accounts[0].balance}, merchant ${accounts[1].balance}, held ${accounts[0].held}`);
ledger.close();
