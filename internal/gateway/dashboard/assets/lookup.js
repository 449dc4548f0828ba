// Runs the lookup that the URL's fragment names: #payment=ID&from=ACCOUNT or #account=ACCOUNT.

/** @import {Content} from "./elements.js" */
import { viewAccount } from "./account.js";
import { CallError, sleep } from "./api.js";
import { createBanner, getElement, setChildren } from "./elements.js";
import { InputError } from "./input.js";
import { followPayment } from "./payment.js";

const retryDelayMillis = 2000;
const forms = ["payment-form", "account-form"].map((id) => /** @type {HTMLFormElement} */ (getElement(id)));
let lookupCount = 0;

/** Clears the result, and ignores the answers that are still to come. */
export function cancelLookup() {
  lookupCount++;
  setChildren("result", []);
}

export async function startLookup() {
  cancelLookup();
  const lookupNumber = lookupCount;
  const parameters = new URLSearchParams(location.hash.slice(1));
  const getParameter = (/** @type {string} */ name) => parameters.get(name) ?? "";
  for (const input of forms.flatMap((form) => [...form.querySelectorAll("input")])) {
    input.value = getParameter(input.name);
  }
  if (!parameters.has("payment") && !parameters.has("account")) {
    return;
  }
  setChildren("result", [createBanner("idle", "Looking it up…")]);
  getElement("result").focus();
  let isFirstView = true;
  /** Returns false if another lookup has started. */
  const showView = (/** @type {Content[]} */ view) => {
    if (lookupNumber !== lookupCount) {
      return false;
    }
    setChildren("result", view);
    if (isFirstView) {
      getElement("result").scrollIntoView({ block: "nearest" });
    }
    isFirstView = false;
    return true;
  };
  while (lookupNumber === lookupCount) {
    try {
      const views = parameters.has("payment") ? followPayment(getParameter("payment").trim(), getParameter("from").trim()) : viewAccount(getParameter("account"));
      for await (const view of views) {
        if (!showView(view)) {
          break;
        }
      }
      return;
    } catch (thrown) {
      const error = /** @type {Error} */ (thrown);
      if (!(error instanceof CallError && ["unavailable", "deadline_exceeded", "resource_exhausted"].includes(error.code))) {
        showView([createBanner("warning", error instanceof InputError ? error.message : `The lookup failed: ${error.message}.`)]);
        return;
      }
      showView([createBanner("warning", `No result yet: ${error.message}. This says nothing about the money. The page keeps trying.`)]);
      await sleep(retryDelayMillis);
    }
  }
}

for (const form of forms) {
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    const fragment = `#${new URLSearchParams([...form.querySelectorAll("input")].map((input) => [input.name, input.value]))}`;
    if (fragment !== location.hash) {
      history.pushState(null, "", fragment);
    }
    startLookup();
  });
}
