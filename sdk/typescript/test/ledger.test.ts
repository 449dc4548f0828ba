import assert from "node:assert/strict";
import { getEventListeners, once } from "node:events";
import { type AddressInfo, createServer, Socket } from "node:net";
import { test } from "node:test";
import { runInNewContext } from "node:vm";
import { Code, ConnectError, createCapture, createId, FeeAccounts, Kind, Ledger, type ReceiptError, Status } from "../src/index.js";
import { type Handlers, openLedger, startNode, waitForever } from "./fake-node.js";

const payment = { from: 1, to: 2, amount: 3 };
const payAll: Handlers["createTransfers"] = ({ transfers }) => ({
  receipts: transfers.map(({ id, from, amount }) => ({ id, from, amount, status: Status.FINAL })),
});
const getReceipt = (error: ReceiptError) => error.receipt;

test("bad input is a local error that names the field", async (context) => {
  const ledger = openLedger(context, await startNode(context, {}));
  const cases: [string, object][] = [
    ["amount", { amount: 2 ** 53 }],
    ["amount", { amount: 1.5 }],
    ["amount", { amount: Number.NaN }],
    ["amount", { amount: "3" }],
    ["amount", { amount: -1n }],
    ["amount", { amount: 2n ** 63n }],
    ["amount", { amount: undefined }],
    ["amount", { ...createCapture({ id: createId(), from: 1 }, { amount: 0 }), to: undefined }],
    ["from", { from: undefined }],
    ["to", { to: 2n ** 64n }],
    ["to", { to: null }],
    ["id", { id: "" }],
    ["id", { id: "00000000-0000-0000-0000-000000000000" }],
    ["holdId", { holdId: "order 17" }],
    ["ammount", { ammount: 3 }],
    ["kind", { kind: "KIND_HOLD" }],
    ["code", { code: 65_536 }],
    ["upTo", { upTo: "false" }],
    ["linked", { linked: true }],
    ["reference", { reference: "é".repeat(257) }],
    ["reference", { reference: "\ud800" }],
    ["externalId", { externalId: "a\0" }],
    ["expiresAt", { expiresAt: new Date(Number.NaN) }],
    ["expiresAt", { expiresAt: Date.now() }],
    ["credits[0].amount", { credits: [{ to: 2, amount: 0.1 }] }],
    ["credits.length", { credits: Array(65).fill({ to: 2, amount: 1 }) }],
  ];
  for (const [field, change] of cases) {
    await assert.rejects(ledger.transfer({ ...payment, ...change }), { name: "InputError", field: `transfer.${field}` });
    await assert.rejects(ledger.createTransfers([payment, { ...payment, ...change }]), { field: `transfers[1].${field}` });
  }
  await assert.rejects(ledger.createTransfers(Array(8193).fill(payment)), { field: "transfers.length" });
  await assert.rejects(ledger.createTransfers(Array(8192).fill({ ...payment, reference: "a".repeat(512) })), { field: "transfers" });
  await assert.rejects(ledger.transfer(payment, { timeoutMs: Infinity }), { field: "options.timeoutMs" });
  await assert.rejects(ledger.getAccounts([1, 2 ** 60]), { field: "request.ids[1]" });
  await assert.rejects(ledger.setAccountLimits([{ account: 1, maxBalance: -1 }]), { field: "request.changes[0].maxBalance" });
  await assert.rejects(ledger.createAccount({ placement: { case: "shard", value: 0.5 } }), {
    field: "request.accounts[0].placement.value",
  });
});

test("a bad configuration names the field", () => {
  const config = { endpoints: ["https://node-1:7400"], token: "token" };
  const cases: [string, object][] = [
    ["endpoints", { endpoints: [] }],
    ["endpoints[0]", { endpoints: ["http://node-1:7400"] }],
    ["token", { token: "" }],
    ["ca_certificate", { ca_certificate: "ca.pem" }],
    ["caCertificate", { caCertificate: "" }],
  ];
  for (const [field, change] of cases) assert.throws(() => new Ledger({ ...config, ...change }), { field: `config.${field}` });
});

test("concurrent transfers share requests, and each gets its own receipt and UUIDv7", async (context) => {
  let requestCount = 0;
  const createTransfers: Handlers["createTransfers"] = (...parameters) => {
    requestCount++;
    return payAll(...parameters);
  };
  const ledger = openLedger(context, await startNode(context, { createTransfers }));
  const amounts = Array.from({ length: 2000 }, (_, index) => 2n ** 62n + BigInt(index));
  const receipts = await Promise.all(amounts.map((amount) => ledger.transfer({ ...payment, amount })));
  assert.deepEqual(
    receipts.map(({ amount }) => amount),
    amounts,
  );
  assert.equal(new Set(receipts.map(({ id }) => id).filter((id) => id[14] === "7")).size, amounts.length);
  assert.equal(requestCount, 2);
});

test("calls leave a silent node, and what it has received stays in doubt", async (context) => {
  let receivedCount = 0;
  const silentNode = await startNode(context, {
    getRouting: waitForever,
    createTransfers() {
      receivedCount++;
      return waitForever();
    },
  });
  const refusingNode = await startNode(context, {
    createTransfers: () => ({ receipts: [{ status: Status.REFUSED, reason: "conflict" }] }),
  });
  const ledger = openLedger(context, silentNode, refusingNode);
  // The budget ends before an attempt's own timeout, so only a probe can move the call.
  const batches = await Promise.all([1, 2].map(() => ledger.createTransfers([payment], { timeoutMs: 9000 })));
  const [unknown, refused] = batches.flat().sort((left, right) => left.status - right.status);
  assert.deepEqual([receivedCount, unknown.status, refused.status], [1, Status.UNKNOWN, Status.REFUSED]);
  assert.match(unknown.message, /conflict/);
});

test("a timeout or a close ends a call as unknown", async (context) => {
  const ledger = openLedger(context, await startNode(context, { createTransfers: waitForever }));
  const id = createId();
  const receipt = await ledger.transfer({ ...payment, id: `{${id.toUpperCase()}}` }, { timeoutMs: 50 }).catch(getReceipt);
  assert.deepEqual([receipt.id, receipt.status], [id, Status.UNKNOWN]);
  const open = ledger.createTransfers([payment]);
  ledger.close();
  assert.match((await open)[0].message, /closed/);
});

test("calls share one listener of their signal, which ends them all", async (context) => {
  const ledger = openLedger(context, await startNode(context, { createTransfers: waitForever }));
  const caller = new AbortController();
  const calls = Array.from({ length: 100 }, () => ledger.transfer(payment, { signal: caller.signal }).catch(getReceipt));
  const listenerCount = getEventListeners(caller.signal, "abort").length;
  caller.abort();
  for (const { status, message } of await Promise.all(calls))
    assert.deepEqual([status, message], [Status.UNKNOWN, "the caller has aborted the call"]);
  assert.equal(listenerCount, 1);
});

test("a refused token or connection fails at once, as refused", async (context) => {
  const refuse = () => Promise.reject(new ConnectError("the token is unknown", Code.Unauthenticated));
  const ledger = openLedger(context, await startNode(context, { createTransfers: refuse, getAccounts: refuse }));
  const { status, reason } = await ledger.transfer(payment).catch(getReceipt);
  assert.deepEqual([status, reason], [Status.REFUSED, "unauthenticated"]);
  await assert.rejects(ledger.getAccount(1), { code: Code.Unauthenticated });

  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address() as AddressInfo;
  await once(server.close(), "close");
  await assert.rejects(openLedger(context, `http://127.0.0.1:${port}`).transfer(payment), /REFUSED: unavailable: .*ECONNREFUSED/);
});

test("ECONNREFUSED on an established connection leaves a received transfer in doubt", async (context) => {
  const connectSpy = context.mock.method(Socket.prototype, "connect");
  let receivedCount = 0;
  const createTransfers = () => {
    if (++receivedCount > 1) return { receipts: [{ status: Status.REFUSED, reason: "conflict" }] };
    const socket = connectSpy.mock.calls[0].this as Socket;
    socket.destroy(Object.assign(new Error("read ECONNREFUSED"), { code: "ECONNREFUSED", syscall: "read" }));
    return waitForever();
  };
  const [{ status }] = await openLedger(context, await startNode(context, { createTransfers })).createTransfers([payment]);
  assert.deepEqual([receivedCount, status], [2, Status.UNKNOWN]);
});

test("the generated client retries reads, and sends a submission once", async (context) => {
  let callCount = 0;
  const failTwice = async () => (++callCount % 3 === 0 ? {} : Promise.reject(new ConnectError("starting", Code.Unavailable)));
  const { rpc } = openLedger(context, await startNode(context, { getStatus: failTwice, createTransfers: failTwice }));
  await rpc.getStatus({});
  await assert.rejects(rpc.createTransfers({}), { code: Code.Unavailable });
  assert.equal(callCount, 4);
});

test("the feed resumes from its cursor, and stops after a restore", async (context) => {
  const endpoint = await startNode(context, {
    async *watchTransfers({ cursor }) {
      if (cursor === "aa") throw new ConnectError("the cursor's height 9 was lost in a restore", Code.FailedPrecondition);
      yield { cursor: `${cursor}a` };
      throw new ConnectError("stopping", Code.Unavailable);
    },
  });
  const cursors: string[] = [];
  const readFeed = async () => {
    for await (const { cursor } of openLedger(context, endpoint).watchTransfers()) cursors.push(cursor);
  };
  await assert.rejects(readFeed, { name: "HistoryLostError" });
  assert.deepEqual(cursors, ["a", "aa"]);
});

test("the feed stops at lost blocks until the loss is acknowledged", async (context) => {
  const loss = { shard: 3, firstHeight: 7n };
  const endpoint = await startNode(context, {
    async *watchTransfers() {
      yield { cursor: "a", events: [{ transfer: { kind: Kind.LOST_BLOCKS }, loss }] };
    },
  });
  const ledger = openLedger(context, endpoint);
  const otherLoss = { ...loss, firstHeight: 2 };
  await assert.rejects(ledger.watchTransfers({}, { acknowledgedLosses: [otherLoss] }).next(), /shard 3 has lost blocks.*height 7/);
  const feed = ledger.watchTransfers({}, { acknowledgedLosses: [loss] });
  assert.equal((await feed.next()).value?.cursor, "a");
  await feed.return();
});

test("the feed fails once an outage has spent its timeout", async (context) => {
  const endpoint = await startNode(context, {
    watchTransfers() {
      throw new ConnectError("starting", Code.Unavailable);
    },
  });
  await assert.rejects(openLedger(context, endpoint).watchTransfers({}, { timeoutMs: 100 }).next(), /starting/);
});

test("each fee account must be on its shard", () => {
  assert.equal(new FeeAccounts([10n, 7n]).selectAccount(2n ** 60n + 1n), 7n);
  assert.throws(() => new FeeAccounts([10n, 8n]), /8 is not on shard 1/);
});

test("a field that is a getter, and a Date of another realm, reach the node", async (context) => {
  const requests: object[] = [];
  const handlers: Handlers = {
    createTransfers(request, call) {
      const [{ keepOpen, expiresAt }] = request.transfers;
      requests.push({ keepOpen, seconds: expiresAt?.seconds });
      return payAll(request, call);
    },
    setLimitProfile({ dailyDebitLimit }) {
      requests.push({ dailyDebitLimit });
      return {};
    },
  };
  const ledger = openLedger(context, await startNode(context, handlers));
  class Profile {
    code = 1;
    get dailyDebitLimit() {
      return 500;
    }
  }
  class Capture {
    amount = 400;
    get keepOpen() {
      return true;
    }
  }
  await ledger.setLimitProfile(new Profile());
  await ledger.transfer(createCapture({ id: createId(), from: 1 }, new Capture()));
  await ledger.transfer({ ...payment, expiresAt: runInNewContext("new Date(7000)") });
  assert.deepEqual(requests, [{ dailyDebitLimit: 500n }, { keepOpen: true, seconds: undefined }, { keepOpen: undefined, seconds: 7n }]);
  for (const expiresAt of [{}, new Map(), Promise.resolve(new Date())]) {
    await assert.rejects(ledger.transfer({ ...payment, expiresAt: expiresAt as Date }), { name: "InputError" });
  }
});

test("a lookup passes on the epoch of a pending receipt", async (context) => {
  const getTransfers: Handlers["getTransfers"] = ({ keys }) => ({
    receipts: keys.map(({ epoch }) => ({ status: epoch === 3n ? Status.DROPPED : Status.NOT_FOUND })),
  });
  const ledger = openLedger(context, await startNode(context, { getTransfers }));
  const [receipt] = await ledger.getTransfers([{ id: createId(), from: 1, epoch: 3n }]);
  assert.equal(receipt.status, Status.DROPPED);
});

test("an unanswered creation by reference advises no ID", async (context) => {
  const ledger = openLedger(context, await startNode(context, { createAccounts: waitForever }));
  await assert.rejects(
    ledger.createAccount({ reference: "customer-1", unique: true }, { timeoutMs: 300 }),
    /the operation is \w+.*repeat it unchanged, without an id/,
  );
});

test("an aborted call is not sent again with a newer configuration version", async (context) => {
  const controller = new AbortController();
  const versions: (string | null)[] = [];
  const endpoint = await startNode(context, {
    createAccounts: (_, { requestHeader }) => {
      const version = requestHeader.get("Pollard-Config-Version");
      versions.push(version);
      controller.abort();
      if (version === "8") return {};
      throw new ConnectError("the target has changed", Code.Aborted, { "Pollard-Config-Version": versions.length === 1 ? "7" : "8" });
    },
  });
  const { rpc } = openLedger(context, endpoint);
  await assert.rejects(rpc.createAccounts({}, { signal: controller.signal }), { code: Code.Canceled });
  // This call takes two round trips, so a repetition of the first would arrive before its end.
  await rpc.createAccounts({});
  assert.deepEqual(versions, ["unknown", "unknown", "8"]);
});
