import { create, type DescMessage, type DescMethodUnary, type MessageInitShape, type MessageShape, toBinary } from "@bufbuild/protobuf";
import { type Client, createClient, type Transport } from "@connectrpc/connect";
import { Budget, type CallOptions, parseTimeout } from "./budget.js";
import { type Config, checkConfig, loadConfig } from "./config.js";
import { convertHistoryError, InputError, ReceiptError } from "./errors.js";
import { type WatchOptions, watchFeed } from "./feed.js";
import { FeeAccounts } from "./fees.js";
import {
  type Account,
  type CodeChange,
  type FreezeChange,
  type Hold,
  type LimitChange,
  type NewAccount,
  NewAccountSchema,
} from "./gen/pollard/v1/account_pb.js";
import type { Asset, GetTotalsRequest, GetTotalsResponse } from "./gen/pollard/v1/asset_pb.js";
import type {
  Entry,
  ListEntriesRequest,
  ListEntriesResponse,
  WatchTransfersRequest,
  WatchTransfersResponse,
} from "./gen/pollard/v1/history_pb.js";
import type { SetLimitProfileRequest } from "./gen/pollard/v1/limits_pb.js";
import { LedgerService } from "./gen/pollard/v1/service_pb.js";
import { type Receipt, Status } from "./gen/pollard/v1/transfer_pb.js";
import { failInput, type Input, parseId, parseInput, parseInteger, readFields } from "./input.js";
import { Merger } from "./merger.js";
import { Pool } from "./pool.js";
import { getReceipts, type Identity, type SendAttempt, submitOperations } from "./submission.js";
import { createId, type Integer, type Key, type LookupKey, parseTransfer, type TransferInput } from "./transfers.js";
import { createPoolTransport } from "./transport.js";

const methods = LedgerService.method;
const maxBatchSize = 8192;
const maxRequestBytes = 4 << 20;
const defaultTimeoutMs = 60_000;

type Change<Message> = Input<Message> & { account: Integer };
type EntriesRequest = Input<ListEntriesRequest> & { account: Integer };

function checkBatch(batch: readonly unknown[], path: string): void {
  if (!Array.isArray(batch)) failInput(path, batch, "an array");
  if (batch.length > maxBatchSize) failInput(`${path}.length`, batch.length, `at most ${maxBatchSize}`);
}

function parseKeys(keys: readonly Key[]): { id: string; from: bigint }[] {
  checkBatch(keys, "keys");
  return Array.from(keys, (key, index) => ({
    id: parseId(String(key?.id), `keys[${index}].id`),
    from: parseInteger(key.from, `keys[${index}].from`, 1n),
  }));
}

function requireFinal(receipt: Receipt): Receipt {
  if (receipt.status !== Status.FINAL) throw new ReceiptError(receipt);
  return receipt;
}

/**
 * The client of one cluster. A process needs only one.
 *
 * A method for a batch returns one receipt for each element, also after a timeout, so check each status. It throws only an
 * InputError, and has then sent nothing. A read throws an InputError or a ConnectError.
 */
export class Ledger {
  /** For a generated client of any service. It retries reads on other nodes, and sends any other call once. */
  readonly transport: Transport;
  /** The generated client, on `transport`. */
  readonly rpc: Client<typeof LedgerService>;
  readonly #pool: Pool;
  readonly #merger: Merger;
  readonly #timeoutMs: number;

  /** @param config The path of client.json, or its content. */
  constructor(config: string | Config, options: { timeoutMs?: number } = {}) {
    const content = typeof config === "string" ? loadConfig(config) : config;
    checkConfig(content);
    this.#timeoutMs = parseTimeout(options.timeoutMs ?? defaultTimeoutMs);
    this.#pool = new Pool(structuredClone(content));
    this.#merger = new Merger(this.#pool);
    this.transport = createPoolTransport(this.#pool, this.#timeoutMs);
    this.rpc = createClient(LedgerService, this.transport);
  }

  /** Releases the connections. Open submissions end with their newest known receipts. */
  close(): void {
    this.#pool.close();
  }

  /** Submits one transfer of any kind and returns its final receipt. Any other outcome is a ReceiptError. */
  async transfer(input: TransferInput, options?: CallOptions): Promise<Receipt> {
    const transfer = parseTransfer(input, "transfer");
    if (transfer.linked) throw new InputError("transfer.linked", "is set, but no transfer follows: use createTransfers");
    const [receipt] = await this.#submit([transfer], options, (node, _, timeoutMs) => this.#merger.sendTransfer(node, transfer, timeoutMs));
    return requireFinal(receipt);
  }

  /** Submits a batch, which is not atomic except for linked transfers. One payer's transfers run in order, also when resent. */
  async createTransfers(inputs: readonly TransferInput[], options?: CallOptions): Promise<Receipt[]> {
    checkBatch(inputs, "transfers");
    const transfers = Array.from(inputs, (input, index) => parseTransfer(input, `transfers[${index}]`));
    if (transfers.at(-1)?.linked) throw new InputError(`transfers[${transfers.length - 1}].linked`, "is set, but no transfer follows");
    return this.#submitBatch(methods.createTransfers, "transfers", transfers, transfers, options);
  }

  /** Ends each ID as rejected, unless an operation has already run under it: a final receipt means that the money has moved. */
  async cancelTransfers(keys: readonly Key[], options?: CallOptions): Promise<Receipt[]> {
    const parsedKeys = parseKeys(keys);
    return this.#submitBatch(methods.cancelTransfers, "keys", parsedKeys, parsedKeys, options);
  }

  /** Looks up receipts, with their operations. */
  async getTransfers(keys: readonly LookupKey[], options?: CallOptions): Promise<Receipt[]> {
    const parsedKeys = parseKeys(keys).map((key, index) => ({
      ...key,
      epoch: parseInteger(keys[index].epoch ?? 0n, `keys[${index}].epoch`),
    }));
    return keys.length === 0 ? [] : (await this.rpc.getTransfers({ keys: parsedKeys }, options)).receipts;
  }

  /** Returns the ID of the new account, or of the one that has its unique reference. Any other outcome is a ReceiptError. */
  async createAccount(account: Input<NewAccount>, options?: CallOptions): Promise<bigint> {
    const [receipt] = await this.createAccounts([account], options);
    return requireFinal(receipt).account ?? 0n;
  }

  /** A final receipt has the new ID in `account`. An element without `id` is identified by its `reference`, if it has one. */
  async createAccounts(inputs: readonly Input<NewAccount>[], options?: CallOptions): Promise<Receipt[]> {
    checkBatch(inputs, "accounts");
    const { accounts } = parseInput(methods.createAccounts.input, { accounts: inputs }, "request");
    for (const [index, account] of accounts.entries()) {
      if (account.id) account.id = parseId(account.id, `request.accounts[${index}].id`);
      else if (!account.reference) account.id = createId();
    }
    const identities = accounts.map(({ id }) => ({ id, from: 0n }));
    return this.#submitBatch(methods.createAccounts, "accounts", accounts, identities, options);
  }

  /** Creates or finds one account on each shard, with the unique references `REFERENCE/SHARD`. Call it once, at startup. */
  async createFeeAccounts(template: { reference: string; asset?: string; code?: number }, options?: CallOptions): Promise<FeeAccounts> {
    if (typeof template.reference !== "string" || !template.reference) failInput("template.reference", template.reference, "a name");
    const { shardCount } = await this.rpc.getRouting({}, options);
    const accounts = Array.from({ length: shardCount }, (_, shard) => ({
      ...readFields(NewAccountSchema, template, "template"),
      reference: `${template.reference}/${shard}`,
      unique: true,
      placement: { case: "shard" as const, value: shard },
    }));
    return new FeeAccounts((await this.createAccounts(accounts, options)).map((receipt) => requireFinal(receipt).account ?? 0n));
  }

  /** Returns the account of each unique reference, or undefined. */
  async findAccounts(references: readonly string[], options?: CallOptions): Promise<(bigint | undefined)[]> {
    checkBatch(references, "references");
    return references.length === 0
      ? []
      : (await this.#call(methods.findAccounts, { references }, options)).ids.map((id) => id || undefined);
  }

  /** Reads an account. The read includes every final receipt that was given before it. */
  async getAccount(id: Integer, options?: CallOptions): Promise<Account> {
    return (await this.getAccounts([parseInteger(id, "id", 1n)], options))[0];
  }

  /** Reads accounts at one height. `rpc.getAccounts` also takes and returns that height. */
  async getAccounts(ids: readonly Integer[], options?: CallOptions): Promise<Account[]> {
    checkBatch(ids, "ids");
    return ids.length === 0 ? [] : (await this.#call(methods.getAccounts, { ids }, options)).accounts;
  }

  freezeAccounts(changes: readonly Change<FreezeChange>[], options?: CallOptions): Promise<Receipt[]> {
    return this.#submitChanges(methods.freezeAccounts, changes, options);
  }

  unfreezeAccounts(changes: readonly Change<FreezeChange>[], options?: CallOptions): Promise<Receipt[]> {
    return this.#submitChanges(methods.unfreezeAccounts, changes, options);
  }

  closeAccounts(changes: readonly Change<FreezeChange>[], options?: CallOptions): Promise<Receipt[]> {
    return this.#submitChanges(methods.closeAccounts, changes, options);
  }

  setAccountLimits(changes: readonly Change<LimitChange>[], options?: CallOptions): Promise<Receipt[]> {
    return this.#submitChanges(methods.setAccountLimits, changes, options);
  }

  setAccountCodes(changes: readonly Change<CodeChange>[], options?: CallOptions): Promise<Receipt[]> {
    return this.#submitChanges(methods.setAccountCodes, changes, options);
  }

  /** Replaces the limits of all accounts with one asset and code. Every block above the returned height obeys them. */
  async setLimitProfile(profile: Input<SetLimitProfileRequest>, options?: CallOptions): Promise<bigint> {
    const fields = readFields(methods.setLimitProfile.input, profile, "request");
    return (await this.#call(methods.setLimitProfile, { ...fields, id: profile.id ?? createId() }, options)).height;
  }

  async listAssets(options?: CallOptions): Promise<Asset[]> {
    return (await this.rpc.listAssets({}, options)).assets;
  }

  /** Returns the trial balance: the sums of the accounts of each asset and code. */
  getTotals(request: Input<GetTotalsRequest> = {}, options?: CallOptions): Promise<GetTotalsResponse> {
    return this.#call(methods.getTotals, request, options);
  }

  /** Yields the pages of a statement, all pinned to one height. The last one has the summary. */
  async *iterateEntryPages(request: EntriesRequest, options?: CallOptions): AsyncGenerator<ListEntriesResponse, void> {
    const nextRequest = parseInput(methods.listEntries.input, request, "request");
    do {
      const page = await this.rpc.listEntries(nextRequest, options).catch((error) => Promise.reject(convertHistoryError(error)));
      nextRequest.pageToken = page.nextPageToken;
      yield page;
    } while (nextRequest.pageToken);
  }

  /** Yields the entries of a statement. With `id`, `reference` or `externalId`, it finds a payment of either party. */
  async *iterateEntries(request: EntriesRequest, options?: CallOptions): AsyncGenerator<Entry, void> {
    for await (const page of this.iterateEntryPages(request, options)) yield* page.entries;
  }

  /** Yields the open holds of the payer `account`, in no particular order. */
  async *iterateHolds(account: Integer, options?: CallOptions): AsyncGenerator<Hold, void> {
    let pageToken = "";
    do {
      const page = await this.#call(methods.listHolds, { account, pageToken, limit: 1024 }, options);
      pageToken = page.nextPageToken;
      yield* page.holds;
    } while (pageToken);
  }

  /**
   * Yields the change feed until `options.signal` aborts. After a node's failure it resumes on another, with no gap or repeat.
   * Store each response's `cursor` atomically with the effects of its `events`.
   */
  watchTransfers(request: Input<WatchTransfersRequest> = {}, options: WatchOptions = {}): AsyncGenerator<WatchTransfersResponse, void> {
    const timeoutMs = parseTimeout(options.timeoutMs ?? this.#timeoutMs);
    return watchFeed(this.#pool, parseInput(methods.watchTransfers.input, request, "request"), timeoutMs, options);
  }

  /** The transport checks and converts `request`. */
  async #call<Request extends DescMessage, Response extends DescMessage>(
    method: DescMethodUnary<Request, Response>,
    request: Input<MessageShape<Request>>,
    options: CallOptions = {},
  ): Promise<MessageShape<Response>> {
    return (await this.transport.unary(method, options.signal, options.timeoutMs, undefined, request as MessageInitShape<Request>)).message;
  }

  async #submitChanges(method: DescMethodUnary, inputs: readonly Change<unknown>[], options?: CallOptions): Promise<Receipt[]> {
    checkBatch(inputs, "changes");
    const request: unknown = parseInput(method.input, { changes: inputs }, "request");
    const { changes } = request as { changes: { id: string; account: bigint }[] };
    const identities = changes.map((change, index) => {
      change.id = change.id ? parseId(change.id, `request.changes[${index}].id`) : createId();
      return { id: change.id, from: parseInteger(change.account, `request.changes[${index}].account`, 1n) };
    });
    return this.#submitBatch(method, "changes", changes, identities, options);
  }

  /** @param field The list of the method's request that takes `elements`. */
  #submitBatch(method: DescMethodUnary, field: string, elements: object[], identities: Identity[], options?: CallOptions) {
    const byteCount = toBinary(method.input, create(method.input, { [field]: elements })).length;
    if (byteCount > maxRequestBytes)
      throw new InputError(field, `needs a request of ${byteCount} bytes, above the limit of ${maxRequestBytes}`);
    return this.#submit(identities, options, async (node, indexes, timeoutMs) => {
      const request = { [field]: indexes.map((index) => elements[index]) };
      const response = await this.#pool.runCall(node, (transport, signal) =>
        transport.unary(method, signal, timeoutMs, undefined, request),
      );
      return getReceipts(response.message as unknown as { receipts: Receipt[] }, indexes.length);
    });
  }

  async #submit(identities: Identity[], options: CallOptions | undefined, send: SendAttempt): Promise<Receipt[]> {
    const budget = new Budget(options?.timeoutMs ?? this.#timeoutMs, options?.signal);
    try {
      return await submitOperations(this.#pool, budget, identities, send);
    } finally {
      budget.release();
    }
  }
}
