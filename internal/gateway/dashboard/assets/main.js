// Signs in and out, and polls the cluster.

/** @import {CallError, Status} from "./api.js" */
import { callMethod, sleep } from "./api.js";
import { recordAssets } from "./assets.js";
import { getElement, setChildren } from "./elements.js";
import { renderHealth, renderSilence } from "./health.js";
import { cancelLookup, startLookup } from "./lookup.js";
import { renderStatus } from "./status.js";

const pollIntervalMillis = 1000;
/** A poll interval, the second for which a node waits for a silent peer, and a second of slack. */
const maxAnswerAgeMillis = 3000;
const statusRequest = { allowPartial: true, withActivity: true };
const tokenInput = /** @type {HTMLInputElement} */ (getElement("token"));

/** It is aborted by each sign-in and sign-out, so that a late answer changes nothing. */
let session = new AbortController();

/** @param {boolean} isSignedIn */
function resetSession(isSignedIn, message = "") {
  session.abort();
  session = new AbortController();
  cancelLookup();
  getElement("login").hidden = isSignedIn;
  getElement("content").hidden = getElement("sign-out").hidden = !isSignedIn;
  setChildren("login-message", message ? [message] : []);
  return session.signal;
}

function signOut(message = "") {
  sessionStorage.removeItem("token");
  resetSession(false, message);
  setChildren("chain", []);
  tokenInput.select();
}

/** @param {CallError} error */
function isTokenRefused(error) {
  return error.code === "unauthenticated" || error.code === "permission_denied";
}

/**
 * The form stays until a node has accepted token.
 * @param {string} token
 */
async function signIn(token) {
  if (!/^[!-~]+$/.test(token) || /["']/.test(token)) {
    return signOut("This token has a quote, a space or another character that no token has. Paste only the token itself.");
  }
  const signal = resetSession(false, "Checking the token…");
  try {
    const status = await callMethod("GetStatus", statusRequest, token);
    if (!signal.aborted) {
      sessionStorage.setItem("token", token);
      tokenInput.value = "";
      pollCluster(status);
    }
  } catch (thrown) {
    const error = /** @type {CallError} */ (thrown);
    if (!signal.aborted) {
      signOut(isTokenRefused(error) ? `The token was refused: ${error.message}.` : `The token could not be checked: ${error.message}. Check it and try again.`);
    }
  }
}

/** @param {Status} [firstStatus] */
async function pollCluster(firstStatus) {
  const signal = resetSession(true);
  /** @type {{status: Status, time: number} | undefined} */
  let lastAnswer;
  let silenceTimer = 0;
  const showStatus = (/** @type {Status} */ status) => {
    recordAssets(status);
    lastAnswer = { status, time: Date.now() };
    renderHealth(status);
    renderStatus(status);
    clearTimeout(silenceTimer);
    silenceTimer = setTimeout(() => signal.aborted || renderSilence(lastAnswer, "the node does not answer"), maxAnswerAgeMillis);
  };
  if (firstStatus) {
    showStatus(firstStatus);
    startLookup();
  } else {
    renderSilence(undefined, "connecting");
  }
  // A lookup needs the status's assets.
  let isLookupPending = !firstStatus;
  for (let interval = sleep(firstStatus ? pollIntervalMillis : 0); await interval, !signal.aborted; ) {
    interval = sleep(pollIntervalMillis);
    const result = await callMethod("GetStatus", statusRequest).catch((/** @type {CallError} */ error) => error);
    if (signal.aborted) {
      return;
    }
    if (!(result instanceof Error)) {
      showStatus(result);
    } else if (isTokenRefused(result)) {
      signOut(`The token was refused: ${result.message}.`);
    } else {
      clearTimeout(silenceTimer);
      renderSilence(lastAnswer, result.message);
    }
    if (isLookupPending && !signal.aborted) {
      isLookupPending = false;
      startLookup();
    }
  }
}

getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  signIn(tokenInput.value.trim());
});
getElement("sign-out").addEventListener("click", () => signOut());
addEventListener("hashchange", () => getElement("content").hidden || startLookup());
if (sessionStorage.getItem("token")) {
  pollCluster();
} else {
  signOut();
}
