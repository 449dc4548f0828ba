// Validates the requests and responses of the JSON API against api/openapi.yaml with Ajv, which shares no code with its generator.
// Usage: node cluster-openapi.js CLIENT_JSON, for a new cluster without TLS
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { Ajv2020 } from "ajv/dist/2020.js";
import formats from "ajv-formats";
import { parse } from "yaml";
import { createId } from "../src/index.js";

const config = JSON.parse(readFileSync(process.argv[2], "utf8"));
const document = parse(readFileSync(new URL("../../../../api/openapi.yaml", import.meta.url), "utf8"));
const ajv = new Ajv2020({ strictSchema: false });
formats.default(ajv);
ajv.addSchema(document, "openapi");

const [securityName] = Object.keys(document.security[0]);
const { scheme } = document.components.securitySchemes[securityName];
const uncalledPaths = new Set(Object.keys(document.paths).filter((path) => path.includes("LedgerService")));

type Body = { content: Record<string, { schema: { $ref: string } }> };
const isValid = (body: Body, value: unknown) => ajv.validate(`openapi${body.content["application/json"].schema.$ref}`, value);

/** Calls a method with only the headers that the document requires, and returns the response. */
async function callMethod(method: string, request: object, expectedStatus = 200, token = config.token) {
  const path = `/pollard.v1.${method.includes("/") ? method : `LedgerService/${method}`}`;
  const { requestBody, responses, parameters } = document.paths[path].post;
  uncalledPaths.delete(path);
  assert.ok(parameters.every(({ required }: { required?: boolean }) => !required));
  assert.equal(isValid(requestBody, request), expectedStatus !== 400, `the request of ${method}: ${ajv.errorsText()}`);
  const headers = { Authorization: `${scheme} ${token}`, "Content-Type": "application/json" };
  const response = await fetch(config.endpoints[0] + path, { method: "POST", headers, body: JSON.stringify(request) });
  const answer = await response.json();
  assert.equal(response.status, expectedStatus, `${method}: ${JSON.stringify(answer)}`);
  assert.ok(isValid(responses[response.status] ?? responses.default, answer), `the response of ${method}: ${ajv.errorsText()}`);
  return answer;
}

const key = { id: createId(), from: "1" };
const transfers = [
  { ...key, to: "2", amount: "5" },
  { id: createId(), from: "1", to: "2", amount: "5", kind: "KIND_HOLD", expiresAt: "2100-01-01T00:00:00Z" },
  { id: createId(), from: "1", to: "2", amount: "5", kind: "KIND_HOLD" },
  { id: createId(), from: "2", credits: [{ to: "3", amount: "9223372036854775807" }] },
  { id: createId(), from: "999", to: "2", amount: "5", upTo: true },
];
const { receipts } = await callMethod("CreateTransfers", { transfers, wait: "WAIT_FINAL" });
const createChanges = (fields = {}) => ({ changes: [{ id: createId(), account: "4", ...fields }] });
const requests = {
  CancelTransfers: { keys: [{ id: createId(), from: "3" }] },
  GetTransfers: { keys: transfers.slice(0, 4).map(({ id, from }) => ({ id, from })) },
  TraceTransfer: key,
  CreateAccounts: {
    accounts: [
      { reference: "a", unique: true },
      { reference: "b", shard: 1 },
      { reference: "c", neighbor: "1" },
    ],
  },
  FindAccounts: { references: ["a"] },
  LoadReferences: { references: [{ reference: "d", account: "1" }] },
  CheckReferences: { references: [{ reference: "e", account: "2" }] },
  UpgradeReferences: {},
  GetAccounts: { ids: ["1", "2"] },
  ListAssets: {},
  GetTotals: {},
  ListHolds: { account: "1" },
  FreezeAccounts: createChanges({ cause: 1 }),
  UnfreezeAccounts: createChanges(),
  SetAccountLimits: createChanges({ overdraftLimit: "10" }),
  SetAccountCodes: createChanges({ code: 2 }),
  CloseAccounts: createChanges(),
  SetLimitProfile: { id: createId(), code: 9, maxBalance: "10" },
  SetUtcOffset: { id: createId(), utcOffset: "+08:00" },
  GetLimitProfiles: {},
  GetRouting: {},
  GetStatus: { withActivity: true },
  ListBlocks: { fromHeight: "1" },
  ListEntries: { account: "1" },
  FindHeight: { time: "2025-01-01T00:00:00Z" },
  GetChain: {},
  ListRawBlocks: { fromHeight: "1" },
  GetTransferEvidence: key,
  GetBalanceEvidence: { account: "1" },
  "AdminService/ListTokens": {},
};
for (const [method, request] of Object.entries(requests)) await callMethod(method, request);
assert.deepEqual([...uncalledPaths], []);

await callMethod("GetRouting", {}, 401, "wrong");
await callMethod("GetAccounts", { ids: ["999"] }, 404);
for (const change of [{ ammount: "1" }, { amount: "-1" }, { amount: "1.5" }, { kind: "HOLD" }]) {
  await callMethod("CreateTransfers", { transfers: [{ ...transfers[0], ...change }] }, 400);
}
await callMethod("CreateAccounts", { accounts: [{ reference: "f", shard: 1, neighbor: "1" }] }, 400);

// A generated client must not read a 64-bit integer as a JSON number.
const responseBody = document.paths["/pollard.v1.LedgerService/CreateTransfers"].post.responses[200];
assert.ok(!isValid(responseBody, { receipts: [{ ...receipts[0], height: 1 }] }));
