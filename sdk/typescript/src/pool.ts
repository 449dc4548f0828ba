import { Agent as HttpAgent } from "node:http";
import { Agent as HttpsAgent } from "node:https";
import type { PeerCertificate } from "node:tls";
import { Code, ConnectError, createClient, type Interceptor, type Transport } from "@connectrpc/connect";
import { createConnectTransport } from "@connectrpc/connect-node";
import { type Config, isSafeEndpoint } from "./config.js";
import { isConnectFailure, isRemote } from "./errors.js";
import type { GetRoutingResponse, ShardRoute } from "./gen/pollard/v1/cluster_pb.js";
import { LedgerService } from "./gen/pollard/v1/service_pb.js";
import { RevocationList } from "./revocations.js";
import { SessionManager } from "./session.js";

// A paused node keeps its connections open, so only a probe tells it from a slow proof. Its calls move after at most their sum.
const probeIntervalMs = 250;
const probeTimeoutMs = 750;
const routingIntervalMs = 1000;

/** A ping replaces a connection that the network has dropped silently, also that of the only node. */
const pingIntervalMs = 10_000;

/** Above Node's default of 10 MB, which three full batches exceed. */
const maxSessionMegabytes = 1024;

/** The connection to one node. */
export class Node {
  readonly transport: Transport;
  readonly openCalls = new Set<AbortController>();
  isProbing = false;
  /** Set while the newest call has failed before it had a connection. */
  isUnreachable = false;
  /** The certificates of the connections that may still be open, by fingerprint. */
  readonly certificates = new Map<string, PeerCertificate>();
  readonly #disconnect: () => void;

  /** @param isHealthy Whether new calls may use the node. */
  constructor(
    readonly endpoint: string,
    config: Config,
    revocations: RevocationList,
    public isHealthy: boolean,
  ) {
    const addHeaders: Interceptor = (next) => (request) => {
      request.header.set("Authorization", `Bearer ${config.token}`);
      request.header.set("Pollard-Replay", "never");
      return next(request);
    };
    const options = { baseUrl: endpoint, interceptors: [addHeaders], acceptCompression: [] };
    const tlsOptions = {
      ca: config.ca_certificate || undefined,
      checkServerIdentity: (host: string, certificate: PeerCertificate) => {
        const error = revocations.checkServerIdentity(host, certificate);
        if (!error) this.certificates.set(certificate.fingerprint256, certificate);
        return error;
      },
    };
    if (config.via_proxy) {
      const isSecure = new URL(endpoint).protocol === "https:";
      // A resumed TLS session would skip checkServerIdentity.
      const agent = isSecure
        ? new HttpsAgent({ keepAlive: true, maxCachedSessions: 0, ...tlsOptions })
        : new HttpAgent({ keepAlive: true });
      this.transport = createConnectTransport({ ...options, httpVersion: "1.1", nodeOptions: { agent } });
      this.#disconnect = () => agent.destroy();
    } else {
      const sessionManager = new SessionManager(endpoint, { pingIntervalMs }, { ...tlsOptions, maxSessionMemory: maxSessionMegabytes });
      this.transport = createConnectTransport({ ...options, httpVersion: "2", sessionManager });
      this.#disconnect = () => sessionManager.abort();
    }
  }

  /** Fails the open calls and closes the connection. A later call opens another. */
  abortCalls(reason: string): void {
    for (const call of this.openCalls) call.abort(new ConnectError(reason, Code.Unavailable));
    this.#disconnect();
    this.certificates.clear();
  }
}

/** Finds the nodes, tracks their health, and selects one for each attempt. */
export class Pool {
  isClosed = false;
  readonly #config: Config;
  readonly #nodes = new Map<string, Node>();
  readonly #revocations = new RevocationList();
  #routes: ShardRoute[] = [];
  #hasConnected = false;
  #nextIndex = Math.floor(Math.random() * 2 ** 20);
  #nextRoutingTime = 0;
  #probeTimer?: NodeJS.Timeout;

  constructor(config: Config) {
    this.#config = config;
    for (const endpoint of config.endpoints) this.#nodes.set(endpoint, new Node(endpoint, config, this.#revocations, true));
  }

  close(): void {
    this.isClosed = true;
    clearTimeout(this.#probeTimer);
    for (const node of this.#nodes.values()) node.abortCalls("the client is closed");
  }

  /** Reports whether retries are futile: the client is closed, or every endpoint has refused its first connection. */
  isUnusable(): boolean {
    return this.isClosed || (!this.#hasConnected && [...this.#nodes.values()].every((node) => node.isUnreachable));
  }

  /** Returns 0 until a node has reported the shards. */
  findShard(account: bigint): number {
    return Number(account % BigInt(this.#routes.length || 1));
  }

  /** Prefers the leader of the shard of `account`, then any healthy node. It avoids `failedNode` if there is another. */
  selectNode(account?: bigint, failedNode?: Node): Node {
    const leader = account === undefined ? undefined : this.#nodes.get(this.#routes[this.findShard(account)]?.endpoint);
    if (leader?.isHealthy && leader !== failedNode) return leader;
    const nodes = [...this.#nodes.values()];
    const others = nodes.filter((node) => node !== failedNode);
    const candidates = [others.filter((node) => node.isHealthy), others].find((list) => list.length > 0) ?? nodes;
    return candidates[this.#nextIndex++ % candidates.length];
  }

  /** Registers a call, which ends with `endCall`. The pool aborts it if the node falls silent. */
  beginCall(node: Node): AbortController {
    if (this.isClosed) throw new ConnectError("the client is closed", Code.Canceled);
    const call = new AbortController();
    node.openCalls.add(call);
    if (!this.#probeTimer) this.#probeNodes();
    return call;
  }

  endCall(node: Node, call: AbortController, error?: ConnectError): void {
    node.openCalls.delete(call);
    this.#recordResult(node, error);
  }

  /** Runs one attempt of a unary call. It throws only a ConnectError. */
  async runCall<Result>(node: Node, send: (transport: Transport, signal: AbortSignal) => Promise<Result>): Promise<Result> {
    const call = this.beginCall(node);
    let error: ConnectError | undefined;
    try {
      return await send(node.transport, call.signal);
    } catch (thrown) {
      error = ConnectError.from(thrown);
      throw error;
    } finally {
      this.endCall(node, call, error);
    }
  }

  #recordResult(node: Node, error?: ConnectError): void {
    node.isUnreachable = isConnectFailure(error);
    this.#hasConnected ||= !error || isRemote(error);
    if (error && (!isRemote(error) || error.code === Code.Unavailable)) node.isHealthy = false;
  }

  /**
   * Repeats while any call is open, so that an idle client sends nothing. It also probes the nodes without a call at each
   * routingIntervalMs, since a revoked node that gets all calls would not report its own revocation.
   */
  #probeNodes(): void {
    this.#probeTimer = undefined;
    const nodes = [...this.#nodes.values()];
    if (!nodes.some((node) => node.openCalls.size > 0)) return;
    this.#probeTimer = setTimeout(() => this.#probeNodes(), probeIntervalMs).unref();
    const needsRouting = performance.now() >= this.#nextRoutingTime;
    if (needsRouting) this.#nextRoutingTime = performance.now() + routingIntervalMs;
    for (const node of nodes) {
      if (!node.isProbing && (node.openCalls.size > 0 || !node.isHealthy || needsRouting)) void this.#probeNode(node);
    }
  }

  async #probeNode(node: Node): Promise<void> {
    node.isProbing = true;
    try {
      const routing = await createClient(LedgerService, node.transport).getRouting({}, { timeoutMs: probeTimeoutMs });
      this.#recordResult(node);
      node.isHealthy = !routing.avoid;
      if (this.#revocations.mergeRouting(routing)) this.#disconnectRevokedNodes();
      this.#applyRouting(routing);
    } catch (thrown) {
      const error = ConnectError.from(thrown);
      this.#recordResult(node, error);
      // The calls of the last healthy node stay, since the delay may be this process's or its network's.
      if (error.code === Code.DeadlineExceeded && [...this.#nodes.values()].some((other) => other.isHealthy)) {
        node.abortCalls(`${node.endpoint} has not answered a probe within ${probeTimeoutMs} ms`);
      }
    } finally {
      node.isProbing = false;
    }
  }

  #disconnectRevokedNodes(): void {
    for (const node of this.#nodes.values()) {
      if ([...node.certificates.values()].some((certificate) => this.#revocations.isRevoked(certificate))) {
        node.isHealthy = false;
        node.abortCalls(`the certificate of ${node.endpoint} is revoked`);
      }
    }
  }

  #applyRouting({ shards, endpoints }: GetRoutingResponse): void {
    this.#routes = shards.map((route, shard) => (this.#routes[shard]?.epoch > route.epoch ? this.#routes[shard] : route));
    if (this.#config.via_proxy || this.isClosed) return;
    for (const endpoint of endpoints) {
      // A discovered address may be unreachable from here, so it gets calls only after a probe.
      if (this.#nodes.has(endpoint) || !isSafeEndpoint(endpoint)) continue;
      this.#nodes.set(endpoint, new Node(endpoint, this.#config, this.#revocations, false));
    }
    for (const [endpoint, node] of this.#nodes) {
      if (node.openCalls.size === 0 && !endpoints.includes(endpoint) && !this.#config.endpoints.includes(endpoint)) {
        node.abortCalls("the node has left the cluster");
        this.#nodes.delete(endpoint);
      }
    }
  }
}
