import { Code, ConnectError, type Transport } from "@connectrpc/connect";
import { Budget } from "./budget.js";
import { isPermanent } from "./errors.js";
import { parseInput } from "./input.js";
import type { Node, Pool } from "./pool.js";
import { overloadRetryAfterMs } from "./submission.js";

/** The methods whose repetition cannot change their answer's meaning. A submission needs the rules of submission.ts instead. */
const retryableMethods = /^(Get|List|Find|Trace|Check)|^(SetLimitProfile|SetUtcOffset)$/;

/** Runs `attempt` on one node after another, until it succeeds, fails permanently or has spent the budget. */
export async function runWithRetries<Result>(pool: Pool, budget: Budget, attempt: (node: Node) => Promise<Result>): Promise<Result> {
  let failedNode: Node | undefined;
  let lastError: ConnectError | undefined;
  try {
    while (!budget.error) {
      const node = pool.selectNode(undefined, failedNode);
      try {
        return await budget.waitFor(() => attempt(node));
      } catch (thrown) {
        if (thrown === budget.error) break;
        lastError = ConnectError.from(thrown);
        if (isPermanent(lastError) || pool.isUnusable()) throw lastError;
        failedNode = node;
        await budget.waitBeforeRetry(lastError.code === Code.ResourceExhausted ? overloadRetryAfterMs : 0);
      }
    }
    const { rawMessage, code } = ConnectError.from(budget.error);
    throw new ConnectError(lastError ? `${rawMessage} (after: ${lastError.message})` : rawMessage, code, undefined, undefined, lastError);
  } finally {
    budget.release();
  }
}

const configVersionHeader = "Pollard-Config-Version";
const maxConfigVersionAttempts = 16;

/** Repeats a change of the configuration, which has had no effect if it is refused, with the version that the node reports. */
async function sendAtConfigVersion<Result>(
  budget: Budget,
  header: ConstructorParameters<typeof Headers>[0],
  send: (header: Headers) => Promise<Result>,
): Promise<Result> {
  const headers = new Headers(header);
  if (headers.has(configVersionHeader)) return budget.waitFor(() => send(headers));
  headers.set(configVersionHeader, "unknown");
  for (let attempt = 1; ; attempt++) {
    try {
      // An attempt after the end of the budget would have a newer version, and could undo a later change.
      return await budget.waitFor(() => send(headers));
    } catch (thrown) {
      const { code, metadata } = ConnectError.from(thrown);
      const version = metadata.get(configVersionHeader);
      if (code !== Code.Aborted || !version || attempt === maxConfigVersionAttempts) throw thrown;
      headers.set(configVersionHeader, version);
    }
  }
}

/** Returns a transport for generated clients. It checks unary requests, and retries those of `retryableMethods`. */
export function createPoolTransport(pool: Pool, defaultTimeoutMs: number): Transport {
  return {
    async unary(method, signal, timeoutMs, header, input, contextValues) {
      const request = parseInput(method.input, input, "request");
      const budget = new Budget(timeoutMs ?? defaultTimeoutMs, signal);
      const send = (node: Node, attemptTimeoutMs: number, attemptHeader = header) =>
        pool.runCall(node, (transport, callSignal) =>
          transport.unary(method, callSignal, attemptTimeoutMs, attemptHeader, request, contextValues),
        );
      if (retryableMethods.test(method.name)) return runWithRetries(pool, budget, (node) => send(node, budget.computeAttemptTimeout()));
      const node = pool.selectNode();
      return sendAtConfigVersion(budget, header, (headers) => send(node, budget.getRemainingMs(), headers)).finally(() => budget.release());
    },
    async stream(...parameters) {
      if (pool.isClosed) throw new ConnectError("the client is closed", Code.Canceled);
      return pool.selectNode().transport.stream(...parameters);
    },
  };
}
