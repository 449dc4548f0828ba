// Finds an account's asset and role from its ID, as package block does, and formats amounts in that asset.

/** @import {Asset, Status} from "./api.js" */
import { formatInteger } from "./elements.js";

const indexesPerGeneration = 2n ** 31n;
const firstSystemIndex = 2n ** 30n;
const systemIndexCount = 128n;
const indexesPerAsset = 2n ** 24n;

/** @type {Asset[]} */
let assets = [];
let shardCount = 0n;

/**
 * Keeps the known assets if the node has no chain, an older view or an earlier release: an asset's code and scale never change.
 * @param {Status} status
 */
export function recordAssets(status) {
  if (status.shards.length > 0 && status.assets && status.assets.length >= assets.length) {
    [assets, shardCount] = [status.assets, BigInt(status.shards.length)];
  }
}

/**
 * Returns the offset of the account's index from the first system account's. It is negative for an account of the genesis asset.
 * @param {string} account
 */
function getIndexOffset(account) {
  return ((BigInt(account) - 1n) / shardCount) % indexesPerGeneration - firstSystemIndex;
}

/** @param {string} account */
export function findSystemRole(account) {
  const offset = shardCount ? getIndexOffset(account) : -1n;
  return offset < 0n || offset >= systemIndexCount ? undefined : offset % 2n === 0n ? "overflow" : "escrow";
}

/** @param {string} account */
function findAsset(account) {
  if (!shardCount) {
    return undefined;
  }
  const offset = getIndexOffset(account);
  return assets[offset < 0n ? 0 : Number(offset / (offset < systemIndexCount ? 2n : indexesPerAsset))];
}

/**
 * @param {string | bigint} amount In minor units.
 * @param {Asset | undefined} asset
 */
function formatInAsset(amount, asset, positiveSign = "") {
  const [sign, magnitude] = BigInt(amount) < 0n ? ["-", -BigInt(amount)] : [positiveSign, BigInt(amount)];
  if (!asset?.code) {
    return `${sign}${formatInteger(magnitude)}${asset ? "" : " minor units"}`;
  }
  const unit = 10n ** BigInt(asset.scale);
  const fraction = asset.scale ? `.${String(magnitude % unit).padStart(asset.scale, "0")}` : "";
  return `${asset.code} ${sign}${formatInteger(magnitude / unit)}${fraction}`;
}

/**
 * @param {string | bigint} amount In minor units of the asset of account.
 * @param {string} account
 */
export function formatAmount(amount, account, positiveSign = "") {
  return formatInAsset(amount, findAsset(account), positiveSign);
}

/** @param {string} amount In minor units of the genesis asset. */
export function formatGenesisAmount(amount) {
  return formatInAsset(amount, assets[0]) + (assets.length > 1 ? " (genesis asset only)" : "");
}
