import { Code, ConnectError, createClient } from "@connectrpc/connect";
import { Budget, type CallOptions } from "./budget.js";
import { convertHistoryError, isPermanent, LostBlocksError } from "./errors.js";
import type { WatchTransfersRequest, WatchTransfersResponse } from "./gen/pollard/v1/history_pb.js";
import { LedgerService } from "./gen/pollard/v1/service_pb.js";
import type { Node, Pool } from "./pool.js";

export interface WatchOptions extends CallOptions {
  /** The losses that the consumer has dealt with. The feed stops at any other, with a LostBlocksError. */
  acknowledgedLosses?: readonly { shard: number; firstHeight: bigint | number }[];
}

/** A quiet feed sends a cursor each second. */
const readTimeoutMs = 10_000;

async function* readStream(pool: Pool, node: Node, request: WatchTransfersRequest, call: AbortController) {
  const startTimer = () =>
    setTimeout(() => call.abort(new ConnectError(`the feed was silent for ${readTimeoutMs} ms`, Code.Unavailable)), readTimeoutMs);
  let timer = startTimer();
  let error: ConnectError | undefined;
  try {
    for await (const response of createClient(LedgerService, node.transport).watchTransfers(request, { signal: call.signal })) {
      clearTimeout(timer);
      yield response;
      timer = startTimer();
    }
    throw new ConnectError("the node has ended the feed", Code.Unavailable);
  } catch (thrown) {
    error = ConnectError.from(thrown);
    throw error;
  } finally {
    clearTimeout(timer);
    call.abort();
    pool.endCall(node, call, error);
  }
}

function checkLosses({ events }: WatchTransfersResponse, { acknowledgedLosses = [] }: WatchOptions): void {
  for (const { loss } of events) {
    if (loss && !acknowledgedLosses.some((known) => known.shard === loss.shard && BigInt(known.firstHeight) === loss.firstHeight)) {
      throw new LostBlocksError(loss);
    }
  }
}

/** Yields the feed's responses, and resumes from the last one's cursor after a failure. `timeoutMs` limits each outage. */
export async function* watchFeed(pool: Pool, request: WatchTransfersRequest, timeoutMs: number, options: WatchOptions) {
  const { signal } = options;
  /** It runs from the first failure until a stream gets past its first response, which any node can give. */
  let outage: Budget | undefined;
  let failedNode: Node | undefined;
  let call: AbortController | undefined;
  const abortCall = () => call?.abort();
  signal?.addEventListener("abort", abortCall);
  try {
    while (!signal?.aborted) {
      const node = pool.selectNode(undefined, failedNode);
      let responseCount = 0;
      try {
        call = pool.beginCall(node);
        for await (const response of readStream(pool, node, request, call)) {
          if (++responseCount > 1) {
            outage?.release();
            outage = undefined;
          }
          checkLosses(response, options);
          request.cursor = response.cursor;
          yield response;
        }
      } catch (error) {
        if (signal?.aborted) return;
        if (!(error instanceof ConnectError) || isPermanent(error) || pool.isUnusable() || outage?.error) throw convertHistoryError(error);
        failedNode = node;
        outage ??= new Budget(timeoutMs, signal);
        await outage.waitBeforeRetry(0);
      }
    }
  } finally {
    outage?.release();
    signal?.removeEventListener("abort", abortCall);
  }
}
