// Reads IDs as people paste them.

/** Its message tells the user what to correct. */
export class InputError extends Error {}

const maxAccountId = 2n ** 64n - 1n;

/** @param {string} text */
export function parsePaymentId(text) {
  const digits = text.replace(/[\s"'“”‘’{}-]/g, "").toLowerCase().replace(/^urn:uuid:/, "");
  if (!/^[0-9a-f]{32}$/.test(digits) || /^0+$/.test(digits)) {
    throw new InputError(`“${text}” is not a payment ID. Copy the whole ID, which looks like 0194f0a2-7c1e-7d3a-9b55-3f2a1c9e8d40.`);
  }
  return digits.replace(/(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-");
}

/**
 * Returns undefined unless text is an account number, possibly with thousands separators.
 * @param {string} text
 */
export function parseAccountId(text) {
  const id = /^(\d+|\d{1,3}([,\s]\d{3})+)$/.test(text) ? BigInt(text.replace(/\D/g, "")) : 0n;
  return id > 0n && id <= maxAccountId ? String(id) : undefined;
}
