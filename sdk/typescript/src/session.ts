import type { ClientHttp2Stream, Http2Session } from "node:http2";
import { Http2SessionManager } from "@connectrpc/connect-node";

/**
 * Gives each connection a permanent error listener. After a GOAWAY on an idle connection, the library's manager destroys it with
 * an error, and removes its own listener if a call begins before that is emitted. The unhandled event would end the process.
 */
export class SessionManager extends Http2SessionManager {
  readonly #knownSessions = new WeakSet<Http2Session>();

  override async request(...parameters: Parameters<Http2SessionManager["request"]>): Promise<ClientHttp2Stream> {
    const stream = await super.request(...parameters);
    if (stream.session && !this.#knownSessions.has(stream.session)) {
      this.#knownSessions.add(stream.session);
      stream.session.on("error", () => {}); // Each open stream gets the error too.
    }
    return stream;
  }
}
