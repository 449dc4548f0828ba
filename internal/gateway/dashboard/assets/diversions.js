// Finds the part of a payment that exceeded its payees' limits, and what has become of it.

/** @import {Receipt, Trace} from "./api.js" */
import { listEntries } from "./api.js";
import { formatAmount } from "./assets.js";

/**
 * @typedef {object} Diversion
 * @property {bigint} amount
 * @property {bigint} released What the payees have got since.
 * @property {bigint} returned What the payer has got back.
 * @property {boolean} isShared Another payer has used the same ID for a payee, whose statement does not say whose payment was diverted.
 */

/**
 * @param {Receipt} receipt
 * @param {Trace} trace Each of its payments is consumed.
 * @returns {Promise<Diversion>}
 */
export async function readDiversion({ id, from, height: fromHeight }, { payments }) {
  const diversion = { amount: 0n, released: 0n, returned: 0n, isShared: false };
  const heights = new Map(payments.map(({ to, consumedIn }) => [to, consumedIn?.height]));
  const overflowAccounts = new Set();
  for (const [account, height] of heights) {
    for (const entry of await listEntries({ account, id, fromHeight, height })) {
      if (entry.kind === "KIND_OVERFLOW" && entry.amount.startsWith("-")) {
        diversion.amount -= BigInt(entry.amount);
        overflowAccounts.add(entry.counterparty);
        diversion.isShared ||= (await listEntries({ account, id })).some((other) => other.id === id && ![from, account].includes(other.from));
      }
    }
  }
  for (const account of overflowAccounts) {
    for (const { kind, counterparty, amount } of await listEntries({ account, id, fromHeight })) {
      if (kind === "KIND_RELEASE_OVERFLOW" && heights.has(counterparty)) {
        diversion.released -= BigInt(amount);
      } else if (kind === "KIND_RETURN_OVERFLOW" && counterparty === from) {
        diversion.returned -= BigInt(amount);
      }
    }
  }
  return diversion;
}

/** @param {Diversion} diversion */
export function getWaitingAmount({ amount, released, returned }) {
  return amount - released - returned;
}

/**
 * @param {Diversion} diversion
 * @param {string} payer
 */
export function describeDiversion(diversion, payer) {
  /** @type {[bigint, string][]} */
  const parts = [
    [getWaitingAmount(diversion), "waits in the overflow account"], [diversion.released, "was released to the payee"], [diversion.returned, "was returned to the payer"],
  ];
  const texts = parts.filter(([amount]) => amount > 0n).map(([amount, state]) => `${formatAmount(amount, payer)} ${state}`);
  return `${formatAmount(diversion.amount, payer)} of it exceeded a limit of the payee: ${texts.join(", ")}.`;
}
