import { Code, ConnectError } from "@connectrpc/connect";
import { failInput, parseInteger } from "./input.js";

export interface CallOptions {
  /** The limit of the call with all its attempts. The default is the client's. */
  timeoutMs?: number;
  signal?: AbortSignal;
}

const minBackoffMs = 10;
const maxBackoffMs = 1000;
/** It is above the time to a final receipt with 3 s proofs. */
const minAttemptTimeoutMs = 10_000;

/** The upper limit is that of `setTimeout`. */
export function parseTimeout(timeoutMs: number): number {
  return Number(parseInteger(timeoutMs, "options.timeoutMs", 1n, 2n ** 31n - 1n));
}

const abortHandlers = new WeakMap<AbortSignal, Set<() => void>>();

/** Many calls share a signal. Adding a listener takes time in proportion to their number, so each signal gets only one. */
function getAbortHandlers(signal: AbortSignal): Set<() => void> {
  const known = abortHandlers.get(signal);
  if (known) return known;
  const handlers = new Set<() => void>();
  signal.addEventListener("abort", () => {
    for (const handle of handlers) handle();
  });
  abortHandlers.set(signal, handlers);
  return handlers;
}

/** The time that one call has for its attempts and the delays between them. Its owner must call `release`. */
export class Budget {
  /** Why the call must end, once it must. */
  error?: ConnectError;
  readonly #startedAt = performance.now();
  readonly #timeoutMs: number;
  readonly #timer: NodeJS.Timeout;
  readonly #abortHandlers?: Set<() => void>;
  readonly #handleAbort = () => this.#expire("the caller has aborted the call", Code.Canceled);
  #interruptWait?: (error: ConnectError) => void;
  #retryCount = 0;

  constructor(timeoutMs: number, signal?: AbortSignal) {
    this.#timeoutMs = parseTimeout(timeoutMs);
    if (signal !== undefined && !(signal instanceof AbortSignal)) failInput("options.signal", signal, "an AbortSignal");
    this.#abortHandlers = signal && getAbortHandlers(signal).add(this.#handleAbort);
    this.#timer = setTimeout(() => this.#expire(`the timeout of ${timeoutMs} ms has passed`, Code.DeadlineExceeded), this.#timeoutMs);
    if (signal?.aborted) this.#handleAbort();
  }

  release(): void {
    clearTimeout(this.#timer);
    this.#abortHandlers?.delete(this.#handleAbort);
  }

  getRemainingMs(): number {
    return Math.max(1, Math.ceil(this.#timeoutMs - (performance.now() - this.#startedAt)));
  }

  /** It grows with the call's age, so that an attempt on a slow link gets enough time in the end. */
  computeAttemptTimeout(): number {
    const ageMs = performance.now() - this.#startedAt;
    return Math.min(Math.ceil(Math.max(minAttemptTimeoutMs, 2 * ageMs)), this.getRemainingMs());
  }

  /** Returns the result of `start`, or throws `error` as soon as that is set. Only one wait may be open. */
  waitFor<Result>(start: () => Promise<Result>): Promise<Result> {
    return new Promise((resolve, reject) => {
      if (this.error) throw this.error;
      this.#interruptWait = reject;
      start().then(resolve, reject);
    });
  }

  /** Waits for a growing delay with jitter, and for at least `hintMs`. It returns early once `error` is set. */
  async waitBeforeRetry(hintMs: number): Promise<void> {
    const delayMs = Math.max(hintMs, Math.min(minBackoffMs * 2 ** this.#retryCount++, maxBackoffMs)) * (1 + Math.random() / 2);
    let timer: NodeJS.Timeout | undefined;
    const startTimer = () =>
      new Promise((resolve) => {
        timer = setTimeout(resolve, delayMs + 1);
      });
    await this.waitFor(startTimer).catch(() => clearTimeout(timer));
  }

  #expire(message: string, code: Code): void {
    this.error ??= new ConnectError(message, code);
    this.#interruptWait?.(this.error);
  }
}
