import { Code, ConnectError } from "@connectrpc/connect";
import type { LossEvent } from "./gen/pollard/v1/history_pb.js";
import { type Receipt, Status } from "./gen/pollard/v1/transfer_pb.js";

/** An argument is invalid. Nothing of the call was sent. */
export class InputError extends Error {
  override name = "InputError";

  /** @param field The path of the invalid value, such as `transfers[2].amount`. */
  constructor(
    readonly field: string,
    problem: string,
  ) {
    super(`${field} ${problem}`);
  }
}

/** A single operation did not succeed, or is not known to have. */
export class ReceiptError extends Error {
  override name = "ReceiptError";

  constructor(readonly receipt: Receipt) {
    const subject = receipt.id === "" ? "the operation" : `operation ${receipt.id}`;
    const parts = [`${subject} is ${Status[receipt.status]}`, receipt.reason, receipt.message];
    let advice = "; it may still take effect: resend the same id, or look it up";
    if (receipt.status === Status.REJECTED || receipt.reason === "invalid") {
      advice = "";
    } else if (receipt.id === "") {
      // No node has reported the ID that it derives from a new account's reference.
      advice = "; this or an earlier request may create the account: repeat it unchanged, without an id";
    } else if (receipt.status === Status.REFUSED) {
      advice = "; this call had no effect, but an earlier one with this id may have";
    }
    super(parts.filter(Boolean).join(": ") + advice);
  }
}

/** A restore has lost the history that a feed cursor, or a height with its generation, refers to. */
export class HistoryLostError extends Error {
  override name = "HistoryLostError";

  constructor(cause: ConnectError) {
    super(`a restore has lost history that this reader has seen: ${cause.rawMessage}`, { cause });
  }
}

/** The operator has discarded blocks of a shard, so events that the feed had reported have changed. */
export class LostBlocksError extends Error {
  override name = "LostBlocksError";

  constructor(readonly loss: LossEvent) {
    super(
      `shard ${loss.shard} has lost blocks: undo the events from height ${loss.firstHeight} on, ` +
        "and watch again from that height with this error's loss in acknowledgedLosses",
    );
  }
}

/** The codes with which a node fails a unary call that has had no effect. The tests compare them with test/resendrules/errors.json. */
const refusalCodes = [
  Code.InvalidArgument,
  Code.OutOfRange,
  Code.FailedPrecondition,
  Code.Unauthenticated,
  Code.PermissionDenied,
  Code.NotFound,
  Code.ResourceExhausted,
];

/** The library also uses those codes for a truncated response or a reset stream. Only a server's error has response headers. */
export function isRemote(error: ConnectError): boolean {
  return !error.metadata.keys().next().done;
}

/** Reports whether a node, or a proxy's size limit, has refused the call. */
export function isRefusal(error: ConnectError): boolean {
  return isRemote(error) && (refusalCodes.includes(error.code) || error.rawMessage === "HTTP 413");
}

/** Reports whether another attempt would fail in the same way. */
export function isPermanent(error: ConnectError): boolean {
  const isPermanentRefusal = isRefusal(error) && error.code !== Code.ResourceExhausted;
  return isPermanentRefusal || (isRemote(error) && [Code.Unimplemented, Code.AlreadyExists, Code.DataLoss].includes(error.code));
}

/** Reports whether the call failed before it had a connection, so that no node has received it. */
export function isConnectFailure(error: unknown): boolean {
  if (!(error instanceof Error)) return false;
  const { code, syscall } = error as NodeJS.ErrnoException;
  // An established connection also fails with ECONNREFUSED, in a read or a write, once a firewall rejects its packets.
  if (code === "ECONNREFUSED") return syscall === "connect" || error instanceof AggregateError;
  return /^ENOTFOUND$|CERT|LEAF_SIGNATURE/.test(String(code)) || isConnectFailure(error.cause);
}

/** Converts the error of a read of history. */
export function convertHistoryError(error: unknown): unknown {
  const isLost = error instanceof ConnectError && error.code === Code.FailedPrecondition && error.rawMessage.includes("lost in a restore");
  return isLost ? new HistoryLostError(error) : error;
}
