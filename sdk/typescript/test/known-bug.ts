import assert from "node:assert/strict";

/** Marks a test of docs/known-issues.md as an expected failure: `check` must throw an error that matches `symptom`. */
export async function expectFailure(symptom: RegExp, check: () => Promise<unknown>): Promise<void> {
  await assert.rejects(check, symptom, `expected the known symptom ${symptom}: if it is gone, remove this mark and the known issue`);
}
