import { v7 } from "uuid";
import { InputError } from "./errors.js";
import { type Credit, Kind, type Transfer, TransferSchema } from "./gen/pollard/v1/transfer_pb.js";
import { checkText, failInput, type Input, parseId, parseInput, parseInteger, readFields } from "./input.js";

export type Integer = bigint | number;
export type TransferInput = Input<Transfer> & { from: Integer };

/** The identity of an operation. A receipt is one too. */
export interface Key {
  id: string;
  from: Integer;
}

/** With the `epoch` of a pending receipt, a lookup reports an operation that a failover has discarded as dropped. */
export type LookupKey = Key & { epoch?: Integer };

/** A transfer that has its ID, so that it can be stored before it is submitted. */
export type NewTransfer = TransferInput & Key;

const maxAmount = 2n ** 63n - 1n;
const maxCredits = 64;

/** Returns a time-ordered UUID (version 7), the cheapest kind for the ledger to index. */
export function createId(): string {
  return v7();
}

/** Reserves `amount` for the payee. Without `expiresAt` the hold does not expire. */
export function createHold(from: Integer, to: Integer, amount: Integer, expiresAt?: Date): NewTransfer {
  return { id: createId(), kind: Kind.HOLD, from, to, amount, expiresAt };
}

function createHoldOperation(kind: Kind, hold: Key, fields: Input<Transfer>): NewTransfer {
  return { ...readFields(TransferSchema, fields, "payment"), id: createId(), kind, from: hold.from, holdId: hold.id };
}

/** Releases a hold. */
export function createVoid(hold: Key): NewTransfer {
  return createHoldOperation(Kind.VOID, hold, {});
}

/** Pays `amount` of a hold and releases the rest, unless `keepOpen` is set. With `force` it passes a freeze. */
export function createCapture(hold: Key, payment: CapturePayment & { keepOpen?: boolean; force?: boolean }): NewTransfer {
  return createHoldOperation(Kind.CAPTURE, hold, payment);
}

type CapturePayment = { amount: Integer } | { wholeHold: true } | { credits: Input<Credit[]>; refunder?: Integer };

/** Makes a hold reserve `amount`, beside what was captured. */
export function createHoldAdjustment(hold: Key, amount: Integer): NewTransfer {
  return createHoldOperation(Kind.ADJUST_HOLD, hold, { amount });
}

/** Pays all that is available in the account `from`. The receipt's `amount` has the result, which may be 0. */
export function createSweep(from: Integer, to: Integer): NewTransfer {
  return { id: createId(), from, to, amount: maxAmount, upTo: true };
}

/** Returns `amount` of a payment, split or capture from `payee` to its payer. */
export function createRefund(payment: Key, payee: Integer, amount: Integer): NewTransfer {
  return { id: createId(), kind: Kind.REFUND, from: payee, to: payment.from, paymentId: payment.id, amount };
}

/** Checks each field by itself, which bounds the encoded size. A node refuses a wrong combination of fields as `invalid`. */
export function parseTransfer(input: TransferInput, path: string): Transfer {
  const transfer = parseInput(TransferSchema, input, path);
  transfer.id = input.id === undefined ? createId() : parseId(transfer.id, `${path}.id`);
  transfer.holdId &&= parseId(transfer.holdId, `${path}.holdId`);
  transfer.paymentId &&= parseId(transfer.paymentId, `${path}.paymentId`);
  parseInteger(input.from, `${path}.from`, 1n);
  parseInteger(transfer.code, `${path}.code`, 0n, 65_535n);
  checkText(transfer.reference, 512, `${path}.reference`);
  checkText(transfer.externalId, 128, `${path}.externalId`);
  if (transfer.credits.length > maxCredits) failInput(`${path}.credits.length`, transfer.credits.length, `at most ${maxCredits}`);
  for (const [index, credit] of transfer.credits.entries()) {
    parseInteger(credit.amount, `${path}.credits[${index}].amount`, 0n, maxAmount);
  }
  if (transfer.amount === 0n && transfer.kind === Kind.CAPTURE && transfer.credits.length === 0 && !transfer.wholeHold) {
    throw new InputError(`${path}.amount`, "is 0 or missing in a capture: set wholeHold to capture everything, or void the hold");
  }
  const needsAmount = transfer.kind !== Kind.VOID && transfer.credits.length === 0 && !transfer.wholeHold;
  parseInteger(transfer.amount, `${path}.amount`, needsAmount ? 1n : 0n, maxAmount);
  return transfer;
}
