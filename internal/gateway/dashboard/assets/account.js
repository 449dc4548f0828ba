// Shows an account's balance, open holds and newest statement entries.

/** @import {Account, Entry, Hold, Profile} from "./api.js" */
/** @import {Content} from "./elements.js" */
import { CallError, callMethod } from "./api.js";
import { findSystemRole, formatAmount } from "./assets.js";
import {
  createAccountLink, createBanner, createElement, createFieldList, createPaymentLink, createTable, formatInteger, formatKind, formatTime,
} from "./elements.js";
import { InputError, parseAccountId } from "./input.js";

const maxRowCount = 20;

/**
 * Returns the account whose unique reference is text, or else text without surrounding spaces. "0" means that there is none.
 * @param {string} text
 */
async function findReferencedAccount(text) {
  for (const reference of new Set([text, text.trim()])) {
    const { ids: [id] } = await callMethod("FindAccounts", { references: [reference] })
      .catch((/** @type {CallError} */ error) => (error.code === "invalid_argument" ? { ids: ["0"] } : Promise.reject(error)));
    if (id !== "0") {
      return id;
    }
  }
  return "0";
}

/**
 * Returns undefined only if the account is known not to exist.
 * @param {string} id
 */
export async function readAccount(id) {
  return id === "0" ? undefined : callMethod("GetAccounts", { ids: [id] })
    .catch((/** @type {CallError} */ error) => (["not_found", "invalid_argument"].includes(error.code) ? undefined : Promise.reject(error)));
}

/**
 * Yields the balance, and then the same with the two lists.
 * @param {string} text An account number or a unique reference.
 * @returns {AsyncGenerator<Content[]>}
 */
export async function* viewAccount(text) {
  // A number, such as a phone number, can be a reference too. A failed lookup must not hide the account with that number.
  const referenceLookup = findReferencedAccount(text);
  const referenceResult = referenceLookup.catch((/** @type {CallError} */ error) => error);
  const response = (await readAccount(parseAccountId(text.trim()) ?? "0")) ?? (await readAccount(await referenceLookup));
  if (!response) {
    throw new InputError(`No account has the number or unique reference “${text}”. Check it for a typing error.`);
  }
  const { height, accounts: [account] } = response;
  const { id } = account;
  const readTime = formatTime(Date.now());
  const profile = await findProfile(account).catch(() => null);
  const createSummary = () => [
    createElement("h3", [`Account ${id} at height ${formatInteger(height)}, read ${readTime}`]),
    createFigures(account, profile),
  ];
  const pendingNotice = createBanner("idle", `Checking whether “${text}” is the unique reference of another account…`);
  yield [pendingNotice, ...createSummary()];
  const lists = await Promise.all([
    createList(findSystemRole(id) ? "Waiting for a release or a return" : "Open holds", async (pageToken) => {
      const page = await callMethod("ListHolds", { account: id, limit: maxRowCount, pageToken });
      return [page.holds.map((hold) => createHoldRow(id, hold)), page.nextPageToken];
    }),
    createList("Recent payments", async (pageToken) => {
      const page = await callMethod("ListEntries", { account: id, height, descending: true, limit: maxRowCount, pageToken });
      return [page.entries.map((entry) => createEntryRow(id, entry)), page.nextPageToken];
    }),
  ]);
  yield [pendingNotice, ...createSummary(), ...lists.flat()];
  const warnings = createReferenceWarnings(text, id, await referenceResult);
  yield [...warnings, ...createSummary(), ...lists.flat()];
}

/**
 * @param {string} text
 * @param {string} shownId
 * @param {string | CallError} referencedId
 */
function createReferenceWarnings(text, shownId, referencedId) {
  if (referencedId instanceof CallError) {
    return [createBanner("warning", `“${text}” may also be the unique reference of another account: ${referencedId.message}. Show the account again to retry.`)];
  }
  if (referencedId === "0" || referencedId === shownId) {
    return [];
  }
  const warning = createBanner("warning", `“${text}” is also the unique reference of another account: `);
  warning.append(createAccountLink(referencedId));
  return [warning];
}

/**
 * @param {{balance: string, overdrawn: string}} state
 * @param {string} account
 */
function formatBalance({ balance, overdrawn }, account) {
  return formatAmount(BigInt(balance) - BigInt(overdrawn), account);
}

/** @param {Account} account */
async function findProfile({ treasury, asset = "", code = 0 }) {
  const { profiles } = treasury ? { profiles: [] } : await callMethod("GetLimitProfiles", {});
  return profiles.find((profile) => (profile.asset ?? "") === asset && (profile.code ?? 0) === code);
}

/**
 * @param {Account} account
 * @param {Profile | undefined | null} profile It is null if the profiles cannot be read.
 */
function createFigures(account, profile) {
  const { id } = account;
  const role = findSystemRole(id);
  const flags = /** @type {const} */ (["frozen", "closed", "treasury"]).filter((flag) => account[flag]);
  const formatLimit = (/** @type {Exclude<keyof Profile, "asset" | "code">} */ name) => {
    const [own, shared] = [account[name], profile?.[name]];
    return [own && formatAmount(own, id), shared && `${formatAmount(shared, id)} by its profile`].filter(Boolean).join("; ");
  };
  const figures = {
    Asset: account.asset,
    Balance: formatBalance(account, id),
    "Of which incoming": account.incoming !== "0" && formatAmount(account.incoming, id),
    Held: !role && formatAmount(account.held, id),
    Available: !role && formatAmount(account.available, id),
    "Overdraft limit": account.overdraftLimit !== "0" && formatAmount(account.overdraftLimit, id),
    "Daily limit": formatLimit("dailyDebitLimit"),
    "Monthly limit": formatLimit("monthlyDebitLimit"),
    "Daily credit limit": formatLimit("dailyCreditLimit"),
    "Monthly credit limit": formatLimit("monthlyCreditLimit"),
    "Maximum balance": formatLimit("maxBalance"),
    "Limits of its profile": profile === null && "cannot be read now",
    Code: Boolean(account.code) && String(account.code),
    "Freeze causes": account.freezeCauses?.join(", "),
    State: role ? `the shard's ${role} account` : flags.join(", ") || "open",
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
    Amount: formatAmount(hold.amount, from),
    Payee: createAccountLink(hold.to),
    Expiry: hold.expiresAt ? formatTime(hold.expiresAt) : "never",
    Reference: hold.reference,
    ID: createPaymentLink(hold.id, hold.payer ?? from),
  };
}

/**
 * @param {string} account
 * @param {Entry} entry
 */
function createEntryRow(account, entry) {
  return {
    Time: formatTime(entry.time),
    Kind: formatKind(entry.kind),
    Amount: formatAmount(entry.amount, account, "+"),
    "Other account": createAccountLink(entry.counterparty),
    Balance: formatBalance(entry, account),
    Reference: entry.reference,
    ID: entry.id ? createPaymentLink(entry.id, entry.from) : `${entry.kind === "KIND_RETURN_ESCROW" ? "return" : "excess"} of ${entry.paymentId}`,
  };
}
