// Runs the cases that the Go SDK runs too. test/resendrules/resendrules_test.go describes their fields.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { fromJson } from "@bufbuild/protobuf";
import { codeFromString } from "@connectrpc/connect/protocol-connect";
import { ReceiptSchema } from "../src/gen/pollard/v1/transfer_pb.js";
import { ConnectError, createId, type Receipt, type ReceiptError, Status } from "../src/index.js";
import { openLedger, startNode, waitForever } from "./fake-node.js";

interface Case {
  name: string;
  payers?: number[];
  linked?: number[];
  attempts: { sent?: number[]; minDelayMs?: number; answers?: string[]; error?: string; abort?: boolean }[];
  expected: string[];
}

const readJson = (name: string) => JSON.parse(readFileSync(new URL(`../../../../test/resendrules/${name}`, import.meta.url), "utf8"));
const answers = readJson("answers.json");

/** Each code of errors.json is the first answer of one case, and follows an unknown status in another. */
const errorCases = (readJson("errors.json") as { code: string; hadNoEffect: boolean; isResent: boolean }[]).flatMap(
  ({ code, hadNoEffect, isResent }): Case[] => {
    const attempts = isResent ? [{ error: code }, { answers: ["refused"] }] : [{ error: code }];
    return [
      { name: `${code} first`, attempts, expected: [hadNoEffect ? "refused" : "unknown"] },
      { name: `${code} after doubt`, attempts: [{ answers: ["unknown"] }, ...attempts], expected: ["unknown"] },
    ];
  },
);

for (const { name, payers = [1], linked = [], attempts, expected } of [...(readJson("cases.json") as Case[]), ...errorCases]) {
  for (const method of payers.length === 1 ? ["createTransfers", "transfer"] : ["createTransfers"]) {
    test(`${method}: ${name}`, async (context) => {
      const transfers = payers.map((from, index) => ({ id: createId(), from, to: 9, amount: index + 1, linked: linked.includes(index) }));
      const caller = new AbortController();
      const requests: { ids: string[]; time: number }[] = [];
      const endpoint = await startNode(context, {
        async createTransfers(request) {
          const attempt = attempts[requests.length] ?? { error: "invalid_argument" };
          requests.push({ ids: request.transfers.map(({ id }) => id), time: performance.now() });
          if (attempt.error) throw new ConnectError("scripted", codeFromString(attempt.error));
          if (attempt.answers) return { receipts: attempt.answers.map((answer) => fromJson(ReceiptSchema, answers[answer])) };
          caller.abort();
          return waitForever();
        },
      });
      const ledger = openLedger(context, endpoint);
      const options = { signal: caller.signal };
      const receipts: Receipt[] =
        method === "transfer"
          ? [await ledger.transfer(transfers[0], options).catch((error: ReceiptError) => error.receipt)]
          : await ledger.createTransfers(transfers, options);

      assert.deepEqual(
        receipts.map(({ status }) => Status[status].toLowerCase()),
        expected,
      );
      const expectedIds = attempts.map(({ sent = [...payers.keys()] }) => sent.map((index) => transfers[index].id));
      assert.deepEqual(
        requests.map(({ ids }) => ids),
        expectedIds,
      );
      for (const [index, { minDelayMs }] of attempts.entries()) {
        if (minDelayMs) assert.ok(requests[index].time - requests[index - 1].time >= minDelayMs, `attempt ${index} came before its hint`);
      }
    });
  }
}
