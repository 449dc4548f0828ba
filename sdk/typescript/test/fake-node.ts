import { once } from "node:events";
import { createServer, type ServerHttp2Session } from "node:http2";
import type { AddressInfo } from "node:net";
import type { TestContext } from "node:test";
import type { ServiceImpl } from "@connectrpc/connect";
import { connectNodeAdapter } from "@connectrpc/connect-node";
import { Ledger, LedgerService } from "../src/index.js";

export type Handlers = Partial<ServiceImpl<typeof LedgerService>>;

/** Serves `handlers` on loopback until the test ends, and returns the endpoint. */
export async function startNode(context: TestContext, handlers: Handlers): Promise<string> {
  const server = createServer(
    connectNodeAdapter({ routes: (router) => router.service(LedgerService, { getRouting: () => ({}), ...handlers }) }),
  );
  const sessions: ServerHttp2Session[] = [];
  server.on("session", (session) => sessions.push(session));
  context.after(() => {
    server.close();
    for (const session of sessions) session.destroy();
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

export function openLedger(context: TestContext, ...endpoints: string[]): Ledger {
  const ledger = new Ledger({ endpoints, token: "token" });
  context.after(() => ledger.close());
  return ledger;
}

export function waitForever(): Promise<never> {
  return new Promise(() => {});
}
