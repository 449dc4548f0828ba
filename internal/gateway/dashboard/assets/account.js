// Shows an account's balance, open holds and newest statement entries.

/** @import {Account, Entry, Hold} from "./api.js" */
/** @import {Content} from "./elements.js" */
import { CallError, callMethod } from "./api.js";
import {
  createAccountLink, createBanner, createElement, createFieldList, createPaymentLink, createTable, formatInteger, formatKind, formatTime,
} from "./elements.js";
import { InputError, parseAccountId } from "./input.js";

const maxRowCount = 20;

/**
 * Yields the balance, and then the same with the two lists.
 * @param {string} text An account number or a unique reference.
 * @returns {AsyncGenerator<Content[]>}
 */
export async function* viewAccount(text) {
  const rethrowError = (/** @type {CallError} */ error) => {
    const isUnknown = error.code === "not_found" || error.code === "invalid_argument";
    throw isUnknown ? new InputError(`No account has the number or unique reference “${text}”. Check it for a typing error.`) : error;
  };
  const referenceLookup = callMethod("FindAccounts", { references: [text] }).then(({ ids }) => ids[0]);
  // A number, such as a phone number, can be a reference too. A failed lookup must not hide the account with that number.
  const referencedId = referenceLookup.catch(() => "0");
  const readAccount = (/** @type {string} */ id) => callMethod("GetAccounts", { ids: [id] });
  const { height, accounts: [account] } = await readAccount(parseAccountId(text) ?? (await referenceLookup.catch(rethrowError)))
    .catch(async (error) => (error.code === "not_found" && (await referencedId) !== "0" ? readAccount(await referencedId) : Promise.reject(error)))
    .catch(rethrowError);
  const { id } = account;
  const readTime = formatTime(Date.now());
  const createSummary = () => [
    createElement("h3", [`Account ${id} at height ${formatInteger(height)}, read ${readTime}`]),
    createFigures(account),
  ];
  yield createSummary();
  const lists = await Promise.all([
    createList("Open holds", async (pageToken) => {
      const page = await callMethod("ListHolds", { account: id, limit: maxRowCount, pageToken });
      return [page.holds.map((hold) => createHoldRow(id, hold)), page.nextPageToken];
    }),
    createList("Recent payments", async (pageToken) => {
      const page = await callMethod("ListEntries", { account: id, height, descending: true, limit: maxRowCount, pageToken });
      return [page.entries.map(createEntryRow), page.nextPageToken];
    }),
  ]);
  yield [...createSummary(), ...lists.flat()];
  const otherId = await referencedId;
  if (otherId !== "0" && otherId !== id) {
    const warning = createBanner("warning", `“${text}” is also the unique reference of another account: `);
    warning.append(createAccountLink(otherId));
    yield [warning, ...createSummary(), ...lists.flat()];
  }
}

/** @param {{balance: string, overdrawn: string}} state */
function formatBalance({ balance, overdrawn }) {
  return formatInteger(BigInt(balance) - BigInt(overdrawn));
}

/** @param {Account} account */
function createFigures(account) {
  const flags = /** @type {const} */ (["frozen", "closed", "treasury"]).filter((flag) => account[flag]);
  const figures = {
    Balance: formatBalance(account),
    Held: formatInteger(account.held),
    Available: formatInteger(account.available),
    "Overdraft limit": account.overdraftLimit !== "0" && formatInteger(account.overdraftLimit),
    "Daily limit": account.dailyDebitLimit && formatInteger(account.dailyDebitLimit),
    State: flags.join(", ") || "open",
  };
  return createFieldList(figures, "figures");
}

/**
 * @param {string} heading
 * @param {(pageToken: string) => Promise<[Record<string, Content>[], string]>} readPage Returns rows and the next page's token.
 */
async function createList(heading, readPage) {
  const rows = [];
  let pageToken = "";
  try {
    // Any page may be short.
    do {
      const [pageRows, nextPageToken] = await readPage(pageToken);
      rows.push(...pageRows);
      pageToken = nextPageToken;
    } while (pageToken && rows.length < maxRowCount);
  } catch (error) {
    if (!(error instanceof CallError)) {
      throw error;
    }
    return [createElement("h3", [heading]), createElement("p", [`They cannot be read now: ${error.message}. Show the account again to retry.`], "warning")];
  }
  return [
    createElement("h3", [pageToken ? `${heading} (the first ${rows.length})` : heading]),
    rows.length ? createTable(rows) : createElement("p", ["None."], "muted"),
  ];
}

/**
 * @param {string} from
 * @param {Hold} hold
 */
function createHoldRow(from, hold) {
  return {
    Amount: formatInteger(hold.amount),
    Payee: createAccountLink(hold.to),
    Expiry: hold.expiresAt ? formatTime(hold.expiresAt) : "never",
    Reference: hold.reference,
    ID: createPaymentLink(hold.id, from),
  };
}

/** @param {Entry} entry */
function createEntryRow(entry) {
  return {
    Time: formatTime(entry.time),
    Kind: formatKind(entry.kind),
    Amount: (entry.amount.startsWith("-") ? "" : "+") + formatInteger(entry.amount),
    "Other account": createAccountLink(entry.counterparty),
    Balance: formatBalance(entry),
    Reference: entry.reference,
    ID: createPaymentLink(entry.id, entry.from),
  };
}
