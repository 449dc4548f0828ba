// DOM helpers. Text from the API is only ever assigned as textContent, so it stays text.

/** @typedef {"idle" | "ok" | "warning" | "error"} Severity */

/** @param {string} id */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/** @param {string} id */
export function getInputValue(id) {
  return /** @type {HTMLInputElement} */ (getElement(id)).value.trim();
}

/**
 * @param {string} tagName
 * @param {string} text
 */
export function createElement(tagName, text) {
  return Object.assign(document.createElement(tagName), { textContent: text });
}

/**
 * @param {Severity} severity
 * @param {string} heading
 * @param {string} detail
 * @param {string} tooltip
 */
export function createTile(severity, heading, detail, tooltip = "") {
  const tile = Object.assign(createElement("li", heading), { className: severity, title: tooltip });
  tile.append(createElement("small", detail));
  return tile;
}

/** @param {string | number} value */
export function formatInteger(value) {
  return BigInt(value).toLocaleString("en-US");
}
