import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { copyFileSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";

const packageDirectory = fileURLToPath(new URL("../..", import.meta.url));

test("the packed package installs, type-checks and loads outside the checkout", (context) => {
  const directory = mkdtempSync(join(tmpdir(), "pollard-package-"));
  context.after(() => rmSync(directory, { recursive: true }));
  const runCommand = (command: string, ...parameters: string[]) => execFileSync(command, parameters, { cwd: directory, encoding: "utf8" });
  // prepack would rewrite the files that other tests are reading.
  const [{ filename }] = JSON.parse(runCommand("npm", "pack", "--json", "--ignore-scripts", packageDirectory));
  writeFileSync(join(directory, "package.json"), '{"type": "module"}');
  runCommand("npm", "install", "--prefer-offline", "--no-audit", `./${filename}`, "@types/node@20");
  for (const name of ["checkout.ts", "tsconfig.json"]) {
    copyFileSync(resolve(packageDirectory, "../../examples/typescript", name), join(directory, name));
  }
  runCommand(join(packageDirectory, "node_modules/.bin/tsc"));
  const script = `
    import { Ledger } from "@pollard-pay/client";
    import { Wait } from "@pollard-pay/client/gen/transfer_pb.js";
    console.log(Ledger.name, Wait[1]);`;
  assert.equal(runCommand("node", "--input-type=module", "--eval", script), "Ledger ACCEPTED\n");
});
