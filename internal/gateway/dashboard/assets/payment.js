// Says what became of one operation, and shows its progress from accepted to proven, ordered and consumed.

/** @import {Block, Receipt, Trace, Transfer} from "./api.js" */
/** @import {Diversion} from "./diversions.js" */
/** @import {Content, Severity} from "./elements.js" */
import { readAccount } from "./account.js";
import { callMethod, listEntries, sleep } from "./api.js";
import { formatAmount } from "./assets.js";
import { describeDiversion, getWaitingAmount, readDiversion } from "./diversions.js";
import {
  createAccountLink, createBanner, createElement, createFieldList, createPaymentLink, createTile, formatInteger, formatKind, formatTime,
} from "./elements.js";
import { InputError, parseAccountId, parsePaymentId } from "./input.js";

const pollIntervalMillis = 1000;
const refundableKinds = ["KIND_TRANSFER", "KIND_SPLIT", "KIND_CAPTURE"];
const paymentKinds = [...refundableKinds, "KIND_REFUND", "KIND_RELEASE_OVERFLOW", "KIND_RETURN_OVERFLOW"];
const unreadableText = "cannot be read now";
const resendAdvice = "The sender can resend it with the same ID, or cancel it. Paying under a new ID could pay twice.";

/** @type {Record<string, string>} */
const holdEndings = { "": "open", KIND_CAPTURE: "ended by a capture", KIND_VOID: "voided", KIND_EXPIRE_HOLD: "expired" };
/** An open hold's present amount is shown only if it is among this many of its payer's. */
const maxListedHolds = 8192;

/**
 * What the page has read about one operation.
 * @typedef {object} Findings
 * @property {Receipt} receipt
 * @property {Trace} [trace] The newest one that could be read.
 * @property {boolean} [hasTraceFailed] The last attempt to read the trace failed.
 * @property {{id: string, amount: string}[]} [captured] The payer's statement entries for this hold, if they could be read.
 * @property {string} [reserved] What this open hold reserves now, if that is known.
 * @property {Diversion} [diversion] It is read once every payee's shard has consumed the payment.
 * @property {boolean} [hasDiversionFailed] The last attempt to read that failed.
 */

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
  const readReceipt = async () => (await callMethod("GetTransfers", { keys: [{ ...key, epoch }] })).receipts[0];
  /** @type {Findings} */
  const findings = { receipt: await readReceipt() };
  for (;;) {
    const { receipt } = findings;
    // The receipt stays on the page if the account cannot be read.
    if (receipt.status === "STATUS_NOT_FOUND" && !(await readAccount(key.from).catch(() => true))) {
      throw new InputError(`No account has the number ${key.from}. Enter the number of the account that paid.`);
    }
    epoch = receipt.epoch === "0" ? epoch : receipt.epoch;
    if (isPlacedHold(receipt)) {
      findings.reserved = receipt.holdEnding ? undefined : await findReservedAmount(receipt).catch(() => undefined);
      findings.captured = await listCaptureEntries(receipt).catch(() => undefined);
    }
    yield createView(findings);
    if (isOrdered(receipt) && !isConsumed(findings.trace)) {
      // The outcome stays on the page if a payee's shard or the orderers are down.
      const trace = await callMethod("TraceTransfer", key).catch(() => undefined);
      findings.hasTraceFailed = !trace?.block;
      findings.trace = trace?.block ? trace : findings.trace;
      yield createView(findings);
    }
    if (findings.trace && isConsumed(findings.trace) && !isDiversionSettled(findings)) {
      findings.diversion = await readDiversion(receipt, findings.trace).catch(() => undefined);
      findings.hasDiversionFailed = !findings.diversion;
      yield createView(findings);
    }
    if (isComplete(findings)) {
      return;
    }
    await sleep(pollIntervalMillis);
    findings.receipt = isRefundable(receipt) ? await updateRefunds(receipt, readReceipt) : await readReceipt();
  }
}

/**
 * Returns the receipt of a final payment with its newest refunded amount, or with none if that cannot be read.
 * @param {Receipt} receipt
 * @param {() => Promise<Receipt>} readReceipt
 * @returns {Promise<Receipt>}
 */
async function updateRefunds(receipt, readReceipt) {
  const newest = await readReceipt().catch(() => undefined);
  // A restore can lose a final payment.
  return newest?.status === "STATUS_NOT_FOUND" ? newest : { ...receipt, refundedAmount: newest?.refundedAmount };
}

/**
 * Returns the payer's debits for a hold, or undefined if its statement does not show the capture that ended it yet.
 * @param {Receipt} hold
 */
async function listCaptureEntries({ id, from, height, holdEnding }) {
  const entries = await listEntries({ account: from, id, fromHeight: height });
  const debits = entries.filter((entry) => entry.from === from && entry.holdId === id && entry.amount.startsWith("-"));
  return debits.length || holdEnding !== "KIND_CAPTURE" ? debits : undefined;
}

/** @param {Receipt} hold */
async function findReservedAmount({ id, from }) {
  const { holds } = await callMethod("ListHolds", { account: from, limit: maxListedHolds });
  return holds.find((hold) => hold.id === id)?.amount;
}

/** @param {Receipt} receipt */
function isPlacedHold({ status, transfer }) {
  return status === "STATUS_FINAL" && transfer?.kind === "KIND_HOLD";
}

/** @param {{amount: string}[]} elements */
function sumAmounts(elements) {
  return elements.reduce((sum, { amount }) => sum + BigInt(amount), 0n);
}

/**
 * Reports whether everything has been read, and no later operation can change it.
 * @param {Findings} findings
 */
function isComplete(findings) {
  const { receipt, trace, captured } = findings;
  if (!trace || !isConsumed(trace) || !receipt.transfer || !isDiversionSettled(findings)) {
    return false;
  }
  if (isPlacedHold(receipt)) {
    return Boolean(receipt.holdEnding && captured);
  }
  return !isRefundable(receipt) || BigInt(receipt.refundedAmount ?? 0) >= sumAmounts(trace.payments);
}

/** @param {Findings} findings */
function isDiversionSettled({ diversion }) {
  return diversion !== undefined && (diversion.isShared || getWaitingAmount(diversion) <= 0n);
}

/** @param {Receipt} receipt */
function isOrdered({ status }) {
  return status === "STATUS_FINAL" || status === "STATUS_REJECTED";
}

/** @param {Receipt} receipt */
function isRefundable({ status, transfer, amount }) {
  return status === "STATUS_FINAL" && amount !== "0" && refundableKinds.includes(transfer?.kind ?? "");
}

/** @param {Trace | undefined} trace */
function isConsumed(trace) {
  return trace?.block && trace.payments.every((payment) => payment.consumedIn);
}

/** @param {Findings} findings */
function createView(findings) {
  const { receipt } = findings;
  const [severity, text] = describeOutcome(findings);
  const isExecuted = isOrdered(receipt) || receipt.status === "STATUS_ACCEPTED" || receipt.status === "STATUS_REJECTION_PENDING";
  const stages = isExecuted ? [createElement("ol", createStageTiles(findings, severity), "tiles")] : [];
  return [createBanner(severity, text), createDetails(findings), ...stages];
}

/**
 * Only an operation that has moved money has the severity "ok".
 * @param {Findings} findings
 * @returns {[Severity, string]}
 */
function describeOutcome(findings) {
  const { receipt } = findings;
  const reason = receipt.reason.replaceAll("_", " ");
  if (receipt.reason === "in_escrow") {
    return ["warning", "In escrow: the amount is paid with its linked transfers, or returns to the payer. Wait, and do not pay again: this page updates itself."];
  }
  switch (receipt.status) {
    case "STATUS_FINAL":
      return receipt.transfer ? describeFinalOperation(receipt.transfer, findings) : ["idle", "Final, but its kind and amount cannot be read now."];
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
 * @param {Findings} findings
 * @returns {[Severity, string]}
 */
function describeFinalOperation({ kind, amount, to }, { receipt, captured, reserved, diversion }) {
  if (kind === "KIND_HOLD") {
    const openState = reserved ? `, with ${formatAmount(reserved, receipt.from)} reserved now` : `, and what it reserves now ${unreadableText}`;
    const state = holdEndings[receipt.holdEnding ?? ""] + (receipt.holdEnding ? "" : openState);
    const raise = captured && -sumAmounts(captured) > BigInt(amount) ? " The hold had been raised." : "";
    return ["idle", `Hold of ${formatAmount(amount, receipt.from)} for account ${to}: ${state}. ${describeCaptures(captured, receipt.from)}${raise}`];
  }
  if (receipt.amount === "0") {
    return ["idle", "This transfer of what is available is final. Nothing was available, so no money moved."];
  }
  if (diversion?.isShared) {
    return ["warning", `This ${formatKind(kind)} is final. Another payer has used the same ID, and part of one of these payments exceeded a limit of the payee.`];
  }
  if (diversion?.amount) {
    return [diversion.released === diversion.amount ? "ok" : "warning", `Diverted: this ${formatKind(kind)} is final, but ${describeDiversion(diversion, receipt.from)}`];
  }
  if (paymentKinds.includes(kind)) {
    return ["ok", `Paid: this ${formatKind(kind)} is final.`];
  }
  return ["idle", `This ${formatKind(kind)} operation is final. No money moved.`];
}

/**
 * @param {Findings["captured"]} entries
 * @param {string} payer
 */
function describeCaptures(entries, payer) {
  if (!entries) {
    return `What was captured ${unreadableText}.`;
  }
  return entries.length ? `${formatAmount(-sumAmounts(entries), payer)} captured.` : "No money moved.";
}

/**
 * @param {{id: string}[]} entries
 * @param {string} from
 */
function createCaptureField(entries, from) {
  const ids = [...new Set(entries.map(({ id }) => id))];
  return { [ids.length > 1 ? "Captures" : "Capture"]: createElement("span", ids.flatMap((id, index) => [index ? ", " : "", createPaymentLink(id, from)])) };
}

/**
 * @param {{to: string, amount: string}[]} credits
 * @param {string} payer
 */
function createPayeeList(credits, payer) {
  return createElement("span", credits.flatMap(({ to, amount }, index) => [`${index ? ", " : ""}${formatAmount(amount, payer)} to `, createAccountLink(to)]));
}

/** @param {Transfer} transfer A refund, a release or a return. A release names the payer of its payment only in counterparty. */
function createSourceField({ kind, paymentId, to, counterparty }) {
  const payer = kind === "KIND_RELEASE_OVERFLOW" ? counterparty : to;
  return { [kind === "KIND_REFUND" ? "Refund of" : "Excess of"]: payer ? createPaymentLink(paymentId, payer) : paymentId };
}

/** @param {Findings} findings The trace has the amount and payee that a capture takes from its hold. */
function createDetails({ receipt, trace, captured, hasDiversionFailed }) {
  const { id, from, transfer, refundedAmount, caller } = receipt;
  const needsTrace = receipt.status === "STATUS_FINAL" && transfer?.kind === "KIND_CAPTURE" && !transfer.credits.length;
  const missingText = (needsTrace || (isOrdered(receipt) && !transfer)) && unreadableText;
  const credits = trace?.payments.length ? trace.payments : (transfer?.credits ?? []);
  const amount = receipt.amount ?? (transfer?.upTo ? undefined : BigInt(transfer?.amount ?? 0) || sumAmounts(credits));
  const payee = credits.length === 1 ? credits[0].to : (transfer?.to ?? "0");
  const payees = credits.length > 1 ? { Payees: createPayeeList(credits, from) } : { Payee: payee !== "0" ? createAccountLink(payee) : missingText };
  return createFieldList({
    ID: id,
    Kind: transfer ? formatKind(transfer.kind) : missingText,
    [transfer?.kind === "KIND_HOLD" ? "Amount when placed" : "Amount"]: amount ? formatAmount(amount, from) : missingText,
    "At most": transfer?.upTo && formatAmount(transfer.amount, from),
    Diverted: hasDiversionFailed && unreadableText,
    Payer: createAccountLink(from),
    ...payees,
    Reference: transfer?.reference,
    Code: Boolean(transfer?.code) && String(transfer?.code),
    "External ID": transfer?.externalId,
    Expiry: transfer?.expiresAt && formatTime(transfer.expiresAt),
    Hold: transfer?.holdId && createPaymentLink(transfer.holdId, from),
    ...(captured?.length ? createCaptureField(captured, from) : {}),
    ...(transfer?.paymentId && createSourceField(transfer)),
    Refunded: isRefundable(receipt) && refundedAmount === undefined ? unreadableText : refundedAmount && refundedAmount !== "0" && formatAmount(refundedAmount, from),
    "Sent by token": caller,
  });
}

/** @param {Block} block */
function describeOrdering(block) {
  return `height ${formatInteger(block.height)}, ${formatTime(block.orderedAt)}`;
}

/**
 * @param {Findings} findings
 * @param {Severity} outcomeSeverity
 */
function createStageTiles({ receipt, trace, hasTraceFailed }, outcomeSeverity) {
  const severity = outcomeSeverity === "ok" ? "ok" : "idle";
  const executed = createTile(severity, "Executed", `shard ${receipt.shard}, block ${receipt.number}, epoch ${receipt.epoch}`);
  if (!isOrdered(receipt)) {
    return [executed, createTile("warning", "Not ordered yet", "waiting for its proof or the orderers")];
  }
  if (!trace?.block) {
    return [executed, hasTraceFailed ? createTile("warning", "Its further path", unreadableText) : createTile("idle", "Its further path", "is being read")];
  }
  const proofMillis = Math.round(Number(trace.block.proofDurationMicros) / 1000);
  const { proofBlockCount } = trace.block;
  return [
    executed,
    createTile(severity, "Proven", proofBlockCount ? `in ${proofMillis} ms; blocks in the proof: ${proofBlockCount}` : "before a restore, which has not kept the proof"),
    createTile(severity, "Ordered", describeOrdering(trace.block)),
    ...trace.payments.map(({ to, amount, shard, consumedIn }) => {
      const payment = `${formatAmount(amount, to)} to ${to}, shard ${shard}`;
      return consumedIn
        ? createTile("ok", `Consumed: ${payment}`, describeOrdering(consumedIn))
        : createTile("idle", `Incoming: ${payment}`, `final; ${hasTraceFailed ? `the payee's block ${unreadableText}` : "waiting for the payee's block"}`);
    }),
  ];
}
