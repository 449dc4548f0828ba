// The resend rules. test/resendrules/cases.json at the repository's root states them for both SDKs.
import { create } from "@bufbuild/protobuf";
import { Code, ConnectError } from "@connectrpc/connect";
import { codeToString } from "@connectrpc/connect/protocol-connect";
import type { Budget } from "./budget.js";
import { isConnectFailure, isPermanent, isRefusal } from "./errors.js";
import { type Receipt, ReceiptSchema, Status } from "./gen/pollard/v1/transfer_pb.js";
import type { Node, Pool } from "./pool.js";

/** The hint of a node that is at a limit. */
export const overloadRetryAfterMs = 250;

/** What the rules need of an operation. `from` is 0 for an account creation, which has no order. */
export interface Identity {
  id: string;
  from: bigint;
  linked?: boolean;
}

/** Sends the operations at `indexes` in one request, and returns one receipt for each. */
export type SendAttempt = (node: Node, indexes: number[], timeoutMs: number) => Promise<Receipt[]>;

class Operation {
  /** What the caller gets if the call ends now. */
  receipt: Receipt;
  hasEnded = false;
  /** Set once an attempt may have executed the operation. A refusal describes one attempt, so from then on none is reported. */
  isInDoubt = false;
  /** Set if the operation was refused because a payer does not exist. A later call may still run it. */
  hasUnknownPayer = false;

  constructor(
    readonly index: number,
    readonly identity: Identity,
  ) {
    this.receipt = create(ReceiptSchema, { id: identity.id, from: identity.from });
  }

  setUnknown(message: string, reason = ""): void {
    this.receipt = create(ReceiptSchema, { id: this.receipt.id, from: this.identity.from, message, reason });
  }

  markSent(): void {
    if (this.receipt.status === Status.REFUSED || this.receipt.status === Status.DROPPED) {
      this.setUnknown(`resent after ${this.receipt.reason || "a failover dropped it"}`);
    }
  }

  applyReceipt(receipt: Receipt): void {
    switch (receipt.status) {
      case Status.FINAL:
      case Status.REJECTED:
        this.receipt = receipt;
        this.hasEnded = true;
        break;
      case Status.ACCEPTED:
      case Status.REJECTION_PENDING:
        this.receipt = receipt;
        this.isInDoubt = true;
        break;
      case Status.DROPPED:
        this.receipt = receipt;
        break;
      case Status.REFUSED:
        this.#applyRefusal(receipt);
        break;
      default:
        this.isInDoubt = true;
        if (this.receipt.status === Status.UNKNOWN) this.setUnknown(receipt.message, receipt.reason);
    }
  }

  #applyRefusal(refusal: Receipt): void {
    const { reason, account } = refusal;
    this.hasEnded = refusal.retryAfterMs === 0;
    this.hasUnknownPayer =
      account !== undefined && (reason === "linked_operation_failed" || (reason === "unknown_account" && account === this.identity.from));
    // Validation is stateless, so every attempt of an invalid operation was refused.
    if (!this.isInDoubt || reason === "invalid") {
      this.receipt = refusal;
    } else if (this.hasEnded || this.receipt.status === Status.UNKNOWN) {
      this.setUnknown(`an attempt got no outcome, and a later one was refused (${reason}): ${refusal.message}`);
    }
  }
}

/** Divides operations into linked groups. An operation without a link is a group of its own. */
function listGroups(operations: Operation[]): Operation[][] {
  const groups: Operation[][] = [];
  for (const operation of operations) {
    if (operations[operation.index - 1]?.identity.linked) groups[groups.length - 1].push(operation);
    else groups.push([operation]);
  }
  return groups;
}

/** Returns the operations of the next attempt: whole groups, in their original order. It ends those that must not be resent. */
function selectOperations(groups: Operation[][]): Operation[] {
  const selected: Operation[] = [];
  const blockedPayers = new Set<bigint>();
  for (const group of groups) {
    const openMembers = group.filter((member) => !member.hasEnded);
    const isBlocked = openMembers.length > 0 && group.some((member) => blockedPayers.has(member.identity.from));
    const wasRefused = group.some((member) => member.hasEnded && member.receipt.status === Status.REFUSED);
    const isInDoubt = group.some((member) => member.isInDoubt);
    for (const member of group) {
      if (member.identity.from !== 0n && (isBlocked || member.hasUnknownPayer)) blockedPayers.add(member.identity.from);
    }
    for (const member of openMembers) {
      member.isInDoubt = isInDoubt;
      member.hasEnded = isBlocked || wasRefused;
      if (isBlocked) member.receipt.message = "not resent, because an earlier operation of its payer was refused: resend both, in order";
      else if (wasRefused) member.setUnknown("a transfer that is linked to this one was refused, and this one got no answer");
      else member.markSent();
    }
    if (openMembers.length > 0 && !isBlocked && !wasRefused) selected.push(...group);
  }
  return selected;
}

/** Returns what a failed attempt means for an operation. */
function convertError(error: ConnectError, { id, from }: Identity): Receipt {
  const message = error.rawMessage;
  if (isConnectFailure(error)) {
    return create(ReceiptSchema, { id, from, message, status: Status.REFUSED, reason: "unavailable", retryAfterMs: 1 });
  }
  if (!isRefusal(error)) return create(ReceiptSchema, { id, from, message });
  const isOverloaded = error.code === Code.ResourceExhausted;
  const cause = isOverloaded ? { reason: "overloaded", retryAfterMs: overloadRetryAfterMs } : { reason: codeToString(error.code) };
  return create(ReceiptSchema, { id, from, message, status: Status.REFUSED, ...cause });
}

/**
 * Sends operations until each has ended or the budget is spent, and returns the newest known receipt of each. Only one
 * attempt is open at a time, and it has every open operation, so the node keeps each payer's order.
 */
export async function submitOperations(pool: Pool, budget: Budget, identities: Identity[], send: SendAttempt): Promise<Receipt[]> {
  const operations = identities.map((identity, index) => new Operation(index, identity));
  const groups = listGroups(operations);
  let failedNode: Node | undefined;
  let error: ConnectError | undefined;
  while (!budget.error) {
    const selected = selectOperations(groups);
    if (selected.length === 0) break;
    const node = pool.selectNode(selected[0].identity.from || undefined, failedNode);
    const indexes = selected.map((operation) => operation.index);
    let receipts: Receipt[];
    error = undefined;
    try {
      receipts = await budget.waitFor(() => send(node, indexes, budget.computeAttemptTimeout()));
    } catch (thrown) {
      const failure = ConnectError.from(thrown);
      receipts = selected.map((operation) => convertError(failure, operation.identity));
      error = failure;
    }
    let hintMs = 0;
    failedNode = undefined;
    for (const [position, operation] of selected.entries()) {
      if (operation.hasEnded) continue;
      const receipt = receipts[position];
      operation.applyReceipt(receipt);
      hintMs = Math.max(hintMs, receipt.retryAfterMs);
      // A node that is cut off answers with an open status or with `unavailable`.
      if (!operation.hasEnded && (receipt.status !== Status.REFUSED || receipt.reason === "unavailable")) failedNode = node;
    }
    if (selected.every((operation) => operation.hasEnded) || (error && (isPermanent(error) || pool.isUnusable()))) break;
    await budget.waitBeforeRetry(hintMs);
  }
  for (const { hasEnded, receipt } of operations) {
    if (!hasEnded) receipt.message ||= (budget.error ?? error)?.rawMessage ?? "";
  }
  return operations.map((operation) => operation.receipt);
}

/** Returns the receipts of a response, which must answer `expectedCount` operations. */
export function getReceipts({ receipts }: { receipts: Receipt[] }, expectedCount: number): Receipt[] {
  if (receipts.length === expectedCount) return receipts;
  throw new ConnectError(`the response has ${receipts.length} receipts, expected ${expectedCount}`, Code.Internal);
}
