// DOM helpers and formats. Text from the API only ever becomes a text node, so it stays text.

/**
 * @typedef {"idle" | "ok" | "warning" | "error"} Severity
 * @typedef {string | Node} Content
 */

/** @param {string} id */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/**
 * @param {string} tagName
 * @param {Content[]} children
 */
export function createElement(tagName, children, className = "") {
  const element = Object.assign(document.createElement(tagName), { className });
  element.append(...children);
  return element;
}

/**
 * Leaves an unchanged element alone, which keeps the focus and the selection, and is not announced by a screen reader.
 * @param {string} id
 * @param {Content[]} children
 */
export function setChildren(id, children) {
  const replacement = createElement("div", children);
  if (replacement.innerHTML !== getElement(id).innerHTML) {
    getElement(id).replaceChildren(...replacement.childNodes);
  }
}

/**
 * @param {Severity} severity
 * @param {string} text
 */
export function createBanner(severity, text) {
  return createElement("p", [text], `banner ${severity}`);
}

/**
 * @param {Severity} severity
 * @param {string} heading
 * @param {string} detail
 */
export function createTile(severity, heading, detail, tooltip = "") {
  return Object.assign(createElement("li", [heading, createElement("small", [detail])], severity), { title: tooltip });
}

/**
 * @param {string} text
 * @param {string} href
 */
export function createLink(text, href) {
  return Object.assign(createElement("a", [text]), { href });
}

/** @param {string} account */
export function createAccountLink(account) {
  return createLink(account, `#${new URLSearchParams({ account })}`);
}

/**
 * @param {string} id
 * @param {string} from
 */
export function createPaymentLink(id, from, text = id) {
  return createLink(text, `#${new URLSearchParams({ payment: id, from })}`);
}

/** @param {Record<string, Content | false | undefined>} fields Those without content are left out. */
export function createFieldList(fields, className = "fields") {
  const items = Object.entries(fields).flatMap(([name, value]) =>
    value ? [createElement("div", [createElement("dt", [name]), createElement("dd", [value])])] : [],
  );
  return createElement("dl", items, className);
}

/** @param {Record<string, Content>[]} rows At least one. Their keys are the headings. */
export function createTable(rows) {
  const headings = createElement("tr", Object.keys(rows[0]).map((heading) => createElement("th", [heading])));
  const createCell = (/** @type {[string, Content]} */ [heading, content]) => {
    const cell = createElement("td", content ? [content] : []);
    cell.dataset.heading = heading;
    return cell;
  };
  const body = createElement("tbody", rows.map((row) => createElement("tr", Object.entries(row).map(createCell))));
  return createElement("table", [createElement("thead", [headings]), body]);
}

/** @param {string | number | bigint} value */
export function formatInteger(value) {
  return BigInt(value).toLocaleString("en-US");
}

/** @param {string | number} time */
export function formatTime(time) {
  return `${new Date(time).toISOString().slice(0, 19).replace("T", " ")} UTC`;
}

/** @param {string | number} time */
export function formatTimeOfDay(time) {
  return formatTime(time).slice(11);
}

/** @param {string} kind Such as "KIND_CREATE_ACCOUNT". */
export function formatKind(kind) {
  return kind.replace("KIND_", "").replaceAll("_", " ").toLowerCase();
}
