// Connects the forms and polls the cluster.

import { AuthenticationError, callMethod } from "./api.js";
import { getElement, getInputValue } from "./elements.js";
import { renderStatus } from "./status.js";
import { updateTimeline } from "./timeline.js";
import { followTransfer } from "./trace.js";

const pollIntervalMillis = 1000;

/** @param {boolean} isVisible */
function showLogin(isVisible) {
  getElement("login").hidden = !isVisible;
  getElement("content").hidden = isVisible;
}

async function pollCluster() {
  showLogin(false);
  try {
    const status = await callMethod("GetStatus", {});
    renderStatus(status);
    await updateTimeline(Number(status.height));
    getElement("error").textContent = "";
  } catch (error) {
    getElement("error").textContent = /** @type {Error} */ (error).message;
    if (error instanceof AuthenticationError) {
      sessionStorage.removeItem("token");
      showLogin(true);
      return;
    }
  }
  setTimeout(pollCluster, pollIntervalMillis);
}

getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", getInputValue("token"));
  pollCluster();
});
getElement("search").addEventListener("submit", (event) => {
  event.preventDefault();
  followTransfer(getInputValue("search-id"), getInputValue("search-from"));
});
if (sessionStorage.getItem("token")) {
  pollCluster();
}
