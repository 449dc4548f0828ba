// Says what became of one operation, and shows its progress from accepted to proven, ordered and consumed.

/** @import {Block, Receipt, Trace, Transfer} from "./api.js" */
/** @import {Content, Severity} from "./elements.js" */
import { readAccount } from "./account.js";
import { callMethod, sleep } from "./api.js";
import {
  createAccountLink, createBanner, createElement, createFieldList, createPaymentLink, createTile, formatInteger, formatKind, formatTime,
} from "./elements.js";
import { InputError, parseAccountId, parsePaymentId } from "./input.js";

const pollIntervalMillis = 1000;
const refundableKinds = ["KIND_TRANSFER", "KIND_SPLIT", "KIND_CAPTURE"];
const unreadableText = "cannot be read now";
const resendAdvice = "The sender can resend it with the same ID, or cancel it. Paying under a new ID could pay twice.";

/** @type {Record<string, string>} */
const holdEndings = {
  KIND_CAPTURE: "captured. The capture moved the money: see the payer's account.",
  KIND_VOID: "voided. No money moved.",
  KIND_EXPIRE_HOLD: "expired. No money moved.",
};

/**
 * Yields the newest view until the operation can no longer change.
 * @param {string} idText
 * @param {string} fromText
 * @returns {AsyncGenerator<Content[]>}
 */
export async function* followPayment(idText, fromText) {
  const key = { id: parsePaymentId(idText), from: parseAccountId(fromText) };
  if (!key.from) {
    throw new InputError(`“${fromText}” is not an account number. Enter the number of the account that paid.`);
  }
  /** With the epoch of a pending receipt, a lookup can tell a dropped operation from an unknown one. */
  let epoch = "0";
  /** @type {Trace | undefined} */
  let trace;
  for (; ; await sleep(pollIntervalMillis)) {
    const [receipt] = (await callMethod("GetTransfers", { keys: [{ ...key, epoch }] })).receipts;
    // The receipt stays on the page if the account cannot be read.
    if (receipt.status === "STATUS_NOT_FOUND" && !(await readAccount(key.from).catch(() => true))) {
      throw new InputError(`No account has the number ${key.from}. Enter the number of the account that paid.`);
    }
    epoch = receipt.epoch === "0" ? epoch : receipt.epoch;
    yield createView(receipt, trace);
    if (isOrdered(receipt) && !isConsumed(trace)) {
      // The outcome stays on the page if a payee's shard or the orderers are down.
      trace = await callMethod("TraceTransfer", key).catch(() => trace);
      yield createView(receipt, trace);
    }
    const isOpenHold = receipt.status === "STATUS_FINAL" && receipt.transfer?.kind === "KIND_HOLD" && !receipt.holdEnding;
    if (isConsumed(trace) && receipt.transfer && !isOpenHold && !lacksRefundedAmount(receipt)) {
      return;
    }
  }
}

/** @param {Receipt} receipt */
function isOrdered({ status }) {
  return status === "STATUS_FINAL" || status === "STATUS_REJECTED";
}

/** @param {Receipt} receipt */
function lacksRefundedAmount({ status, transfer, refundedAmount }) {
  return status === "STATUS_FINAL" && refundableKinds.includes(transfer?.kind ?? "") && refundedAmount === undefined;
}

/** @param {Trace | undefined} trace */
function isConsumed(trace) {
  return trace?.block && trace.payments.every((payment) => payment.consumedIn);
}

/**
 * @param {Receipt} receipt
 * @param {Trace | undefined} trace
 */
function createView(receipt, trace) {
  const [severity, text] = describeOutcome(receipt);
  const isExecuted = isOrdered(receipt) || receipt.status === "STATUS_ACCEPTED" || receipt.status === "STATUS_REJECTION_PENDING";
  const stages = isExecuted ? [createElement("ol", createStageTiles(receipt, trace, severity), "tiles")] : [];
  return [createBanner(severity, text), createDetails(receipt, trace), ...stages];
}

/**
 * Only an operation that has moved money has the severity "ok".
 * @param {Receipt} receipt
 * @returns {[Severity, string]}
 */
function describeOutcome(receipt) {
  const reason = receipt.reason.replaceAll("_", " ");
  switch (receipt.status) {
    case "STATUS_FINAL":
      return receipt.transfer ? describeFinalOperation(receipt.transfer, receipt.holdEnding) : ["idle", "Final, but its kind and amount cannot be read now."];
    case "STATUS_REJECTED":
      return ["error", `Rejected: ${reason}. No money moved, and none ever will under this ID.`];
    case "STATUS_ACCEPTED":
      return ["warning", "Accepted, but not final yet. Wait, and do not pay again: this page updates itself."];
    case "STATUS_REJECTION_PENDING":
      return ["warning", `Failed with ${reason}, but that is not final yet. Wait, and do not pay again: this page updates itself.`];
    case "STATUS_DROPPED":
      return ["warning", `Dropped in a failover before it was final. No money has moved. ${resendAdvice}`];
    case "STATUS_NOT_FOUND":
      return ["warning", `Account ${receipt.from} has no payment with this ID. Check the ID, and that this account is the payer. If both are right, it has not arrived or a failover dropped it. ${resendAdvice}`];
    case "STATUS_REFUSED":
      return ["warning", `The lookup was refused: ${receipt.message || reason}. Check the ID and the payer's account.`];
    default:
      return ["warning", `The outcome cannot be read now${reason && ` (${reason})`}, so it may have been paid. Do not pay again: the page keeps trying.`];
  }
}

/**
 * @param {Transfer} transfer
 * @param {string | undefined} holdEnding
 * @returns {[Severity, string]}
 */
function describeFinalOperation({ kind, amount, to }, holdEnding) {
  if (kind === "KIND_HOLD") {
    const ending = holdEnding ? holdEndings[holdEnding] : "open. The amount is reserved. No money has moved.";
    return ["idle", `Hold of ${formatInteger(amount)} for account ${to}: ${ending}`];
  }
  if ([...refundableKinds, "KIND_REFUND"].includes(kind)) {
    return ["ok", `Paid: this ${formatKind(kind)} is final.`];
  }
  return ["idle", `This ${formatKind(kind)} operation is final. No money moved.`];
}

/**
 * @param {Receipt} receipt
 * @param {Trace | undefined} trace It has the amount and payee that a capture takes from its hold.
 */
function createDetails(receipt, trace) {
  const { id, from, transfer, refundedAmount, caller } = receipt;
  const missingText = receipt.status === "STATUS_FINAL" && transfer?.kind === "KIND_CAPTURE" && !transfer.credits.length && unreadableText;
  const credits = trace?.payments.length ? trace.payments : (transfer?.credits ?? []);
  const amount = BigInt(transfer?.amount ?? 0) || credits.reduce((sum, credit) => sum + BigInt(credit.amount), 0n);
  const payee = credits.length === 1 ? credits[0].to : (transfer?.to ?? "0");
  return createFieldList({
    ID: id,
    Kind: transfer && formatKind(transfer.kind),
    Amount: amount ? formatInteger(amount) : missingText,
    Payer: createAccountLink(from),
    Payee: payee !== "0" ? createAccountLink(payee) : missingText,
    Reference: transfer?.reference,
    Expiry: transfer?.expiresAt && formatTime(transfer.expiresAt),
    Hold: transfer?.holdId && createPaymentLink(transfer.holdId, from),
    "Refund of": transfer?.paymentId && createPaymentLink(transfer.paymentId, transfer.to),
    Refunded: lacksRefundedAmount(receipt) ? unreadableText : refundedAmount && refundedAmount !== "0" && formatInteger(refundedAmount),
    "Sent by token": caller,
  });
}

/** @param {Block} block */
function describeOrdering(block) {
  return `height ${formatInteger(block.height)}, ${formatTime(block.orderedAt)}`;
}

/**
 * @param {Receipt} receipt
 * @param {Trace | undefined} trace
 * @param {Severity} outcomeSeverity
 */
function createStageTiles(receipt, trace, outcomeSeverity) {
  const severity = outcomeSeverity === "ok" ? "ok" : "idle";
  const executed = createTile(severity, "Executed", `shard ${receipt.shard}, block ${receipt.number}, epoch ${receipt.epoch}`);
  if (!trace?.block) {
    return isOrdered(receipt) ? [executed] : [executed, createTile("warning", "Not ordered yet", "waiting for its proof or the orderers")];
  }
  const proofMillis = Math.round(Number(trace.block.proofDurationMicros) / 1000);
  return [
    executed,
    createTile(severity, "Proven", `in ${proofMillis} ms; blocks in the proof: ${trace.block.proofBlockCount}`),
    createTile(severity, "Ordered", describeOrdering(trace.block)),
    ...trace.payments.map(({ to, amount, shard, consumedIn }) => {
      const payment = `${formatInteger(amount)} to ${to}, shard ${shard}`;
      return consumedIn
        ? createTile("ok", `Consumed: ${payment}`, describeOrdering(consumedIn))
        : createTile("idle", `Incoming: ${payment}`, "final and spendable; waiting for the payee's block");
    }),
  ];
}
