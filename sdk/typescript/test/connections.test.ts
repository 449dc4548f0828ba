import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { createSecureServer, createServer, type ServerHttp2Session } from "node:http2";
import type { AddressInfo, Socket } from "node:net";
import { type TestContext, test } from "node:test";
import { connectNodeAdapter } from "@connectrpc/connect-node";
import { Ledger, LedgerService } from "../src/index.js";
import { SessionManager } from "../src/session.js";

test("a call that begins just after a GOAWAY on an idle connection does not end the process", async (context) => {
  const server = createServer((_, response) => response.end());
  const sessions: ServerHttp2Session[] = [];
  server.on("session", (session) => sessions.push(session));
  await once(server.listen(0, "127.0.0.1"), "listening");
  const manager = new SessionManager(`http://127.0.0.1:${(server.address() as AddressInfo).port}`);
  context.after(() => {
    manager.abort();
    server.close();
  });
  async function sendRequest() {
    const stream = await manager.request("GET", "/", {}, {});
    const { session } = stream;
    await once(stream.resume(), "close");
    return session;
  }
  const session = await sendRequest();
  assert.ok(session);
  // events.once would add an error listener.
  const secondSession = new Promise((resolve) => session.once("goaway", () => resolve(sendRequest())));
  const closure = new Promise((resolve) => session.once("close", resolve));
  sessions[0].goaway();
  assert.notEqual(await secondSession, session);
  await closure;
});

/** Returns the PEM text of a self-signed certificate and its key. */
function createIdentity(subject: string): string {
  const key = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-keyout", "-"];
  const names = ["-subj", subject, "-addext", "subjectAltName=IP:127.0.0.1"];
  return execFileSync("openssl", ["req", "-x509", ...key, ...names], { encoding: "utf8", stdio: "pipe" });
}

async function startSecureNode(context: TestContext, identity: string, routing: object) {
  const node = { endpoint: "", requestCount: 0 };
  const handler = connectNodeAdapter({
    routes: (router) => router.service(LedgerService, { getRouting: () => routing, getAccounts: () => ({ accounts: [{}] }) }),
  });
  const server = createSecureServer({ key: identity, cert: identity, allowHTTP1: true }, (request, response) => {
    node.requestCount++;
    handler(request, response);
  });
  const sockets: Socket[] = [];
  server.on("connection", (socket) => sockets.push(socket));
  context.after(() => {
    server.close();
    for (const socket of sockets) socket.destroy();
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  node.endpoint = `https://127.0.0.1:${(server.address() as AddressInfo).port}`;
  return node;
}

const revocations: [string, string, object][] = [
  ["a retired enrollment ID", "/CN=node-2/serialNumber=OLD", { retiredEnrollmentIds: ["OLD"] }],
  ["a removed name", "/CN=node-2/serialNumber=OLD", { minCertificateNotBefore: { "node-2": 2n ** 63n - 1n } }],
  ["no enrollment ID", "/CN=Pollard authority A", { requiresEnrollment: true }],
];

for (const [name, subject, revocation] of revocations) {
  for (const via_proxy of [false, true]) {
    test(`a node whose certificate has ${name} gets no more requests, with via_proxy ${via_proxy}`, async (context) => {
      const identities = [createIdentity("/CN=node-1/serialNumber=NEW"), createIdentity(subject)];
      const routing = { configVersion: 1n };
      const validNode = await startSecureNode(context, identities[0], routing);
      const revokedNode = await startSecureNode(context, identities[1], { configVersion: 1n });
      const ca_certificate = identities.map((identity) => identity.slice(identity.indexOf("-----BEGIN CERTIFICATE"))).join("");
      const ledger = new Ledger({ endpoints: [validNode.endpoint, revokedNode.endpoint], token: "token", ca_certificate, via_proxy });
      context.after(() => ledger.close());
      // Reads use the nodes in turn.
      async function countRevokedRequests(): Promise<number> {
        const previousCount = revokedNode.requestCount;
        for (let index = 0; index < 20; index++) await ledger.getAccount(1);
        return revokedNode.requestCount - previousCount;
      }
      while ((await countRevokedRequests()) === 0);

      Object.assign(routing, revocation, { configVersion: 2n });
      const deadline = Date.now() + 60_000;
      while ((await countRevokedRequests()) > 0) assert.ok(Date.now() < deadline, "the open connection is still used");
      // The SDK probes an unhealthy node on a new connection.
      for (const probeDeadline = Date.now() + 1000; Date.now() < probeDeadline;) assert.equal(await countRevokedRequests(), 0);
    });
  }
}
