// Keeps a number of single payments open for 10 s, on a cluster with 100,000 accounts.
// Usage: node dist/test/benchmark.js CLIENT_JSON CONCURRENCY
import { Ledger } from "../src/index.js";

const durationMs = 10_000;
const ledger = new Ledger(process.argv[2]);
const drawAccount = () => 1 + Math.floor(Math.random() ** 2 * 99_999);
await ledger.transfer({ from: 1, to: 2, amount: 1 });

const latenciesMs: number[] = [];
const startTime = performance.now();
const startUsage = process.cpuUsage();
async function runCaller(): Promise<void> {
  for (let time = performance.now(); time < startTime + durationMs; time = performance.now()) {
    const from = drawAccount();
    const to = drawAccount();
    await ledger.transfer({ from, to: to === from ? to + 1 : to, amount: 1 });
    latenciesMs.push(performance.now() - time);
  }
}
await Promise.all(Array.from({ length: Number(process.argv[3]) }, runCaller));

const { user, system } = process.cpuUsage(startUsage);
const count = latenciesMs.length;
latenciesMs.sort((left, right) => left - right);
const [p50, p99] = [0.5, 0.99].map((share) => latenciesMs[Math.floor(share * count)].toFixed(0));
const rate = ((1000 * count) / (performance.now() - startTime)).toFixed(1);
console.log(`${rate} final/s, p50 ${p50} ms, p99 ${p99} ms, ${((user + system) / count).toFixed(0)} µs of CPU each`);
