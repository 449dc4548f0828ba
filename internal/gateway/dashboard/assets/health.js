// Shows one line about the cluster's health, or about the age of the figures, and the problems by cause.

/** @import {Shard, Status} from "./api.js" */
/** @import {Severity} from "./elements.js" */
import { createElement, createLink, formatTimeOfDay, getElement, setChildren } from "./elements.js";

const maxListedSubjects = 8;
const blockIntervalMicros = 250_000;

/**
 * A normal backlog covers two proofs and a second.
 * @param {Shard} shard
 * @param {Status} status
 */
export function isShardDelayed(shard, status) {
  return shard.unorderedBlocks > (2 * Number(status.proofTimeMicros) + 1_000_000) / blockIntervalMicros;
}

/**
 * Separates what a line of GetStatus is about from its cause. A line of any other form is its own cause.
 * @param {string} problem
 * @returns {{cause: string, noun?: string, subject?: string}}
 */
function parseProblem(problem) {
  const [, shard, node, cause] = problem.match(/^shard (\d+)(?: on (.+?))?: (.*)$/s) ?? [];
  if (shard) {
    const generalCause = cause.replace(/^block \d+ has waited \S+/, "a block waits");
    return { cause: generalCause.replace(/\b(epoch|block) \d+/g, "the $1") + (node ? ` on ${node}` : ""), noun: "shard", subject: shard };
  }
  const [, process] = problem.match(/^(\S+) is unreachable$/) ?? [];
  return process ? { cause: "unreachable", subject: process } : { cause: problem };
}

/**
 * Returns one line for each cause, in the order of problems, which has the processes before the shards.
 * @param {string[]} problems
 */
function groupProblems(problems) {
  /** @type {Map<string, {noun?: string, subjects: string[]}>} */
  const groups = new Map();
  for (const { cause, noun, subject } of problems.map(parseProblem)) {
    groups.set(cause, { noun, subjects: [...(groups.get(cause)?.subjects ?? []), ...(subject ? [subject] : [])] });
  }
  return [...groups].map(([cause, { noun, subjects }]) => {
    const omittedCount = subjects.length - maxListedSubjects;
    const list = subjects.slice(0, maxListedSubjects).join(", ") + (omittedCount > 0 ? ` and ${omittedCount} more` : "");
    if (noun) {
      return `${noun}${subjects.length > 1 ? "s" : ""} ${list}: ${cause}`;
    }
    return list ? `${list} ${subjects.length > 1 ? "are" : "is"} ${cause}` : cause;
  });
}

/**
 * @param {Severity} severity
 * @param {string} text
 * @param {boolean} isStale
 */
function setHealthLine(severity, text, isStale) {
  setChildren("health", [text]);
  getElement("health").className = `banner ${severity}`;
  getElement("content").classList.toggle("is-stale", isStale);
  getElement("endpoints").hidden = !isStale;
}

/** @param {Status} status */
export function renderHealth(status) {
  const stuckCount = status.shards.filter((shard) => shard.problem).length;
  // Beside an ordering leader, a missing orderer is not why a shard is stuck.
  const isUnrelated = (/** @type {string} */ problem) =>
    stuckCount > 0 && status.orderingLeader !== "" && status.orderers.some(({ name }) => problem === `${name} is unreachable`);
  const causes = [false, true].flatMap((expected) => groupProblems(status.problems.filter((problem) => isUnrelated(problem) === expected)));
  const summary = `${causes[0]}${causes.length > 1 ? `, and ${causes.length - 1} more below` : ""}.`;
  const delayedCount = status.shards.filter((shard) => isShardDelayed(shard, status)).length;
  if (status.sealed) {
    setHealthLine("error", `Sealed: no payment can become final in this cluster any more${causes.length ? `: ${summary}` : "."}`, false);
  } else if (causes.length === 0 && delayedCount > 0) {
    setHealthLine("warning", `Slow: blocks are queuing on ${delayedCount} of ${status.shards.length} shards, though every process is in service.`, false);
  } else if (causes.length === 0) {
    setHealthLine("ok", status.readOnly ? "Healthy, but read-only: this copy accepts no payments." : "Healthy: every shard and process is in service.", false);
  } else if (stuckCount > 0) {
    setHealthLine("error", `Payments are stuck on ${stuckCount} of ${status.shards.length} shards: ${summary}`, false);
  } else if (!status.orderingLeader) {
    setHealthLine("error", `No payment can become final through this node: ${summary}`, false);
  } else if (!status.readOnly && !status.provers.some((prover) => prover.reachable && !prover.revoked && !prover.stopped)) {
    setHealthLine("error", `No payment can become final without a prover: ${summary}`, false);
  } else {
    setHealthLine("warning", `Degraded: ${summary}`, false);
  }
  setChildren("problems", causes.slice(1).map((cause) => createElement("li", [cause])));
}

/**
 * @param {{status: Status, time: number} | undefined} lastAnswer
 * @param {string} cause
 */
export function renderSilence(lastAnswer, cause) {
  const text = lastAnswer ? `No answer since ${formatTimeOfDay(lastAnswer.time)}: ${cause}. The figures below are from then.` : `No answer yet: ${cause}.`;
  setHealthLine("error", text, true);
  const links = (lastAnswer?.status.nodes ?? [])
    .filter(({ endpoint }) => /^https?:\/\//.test(endpoint) && endpoint !== location.origin)
    .map(({ name, endpoint }) => createLink(name, `${endpoint}/${location.hash}`));
  setChildren("endpoints", links.length ? ["Open this page on ", ...links] : []);
}
