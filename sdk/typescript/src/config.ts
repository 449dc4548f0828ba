import { X509Certificate } from "node:crypto";
import { readFileSync } from "node:fs";
import { InputError } from "./errors.js";
import { failInput } from "./input.js";

/** The content of client.json. */
export interface Config {
  /** The URLs of some or all nodes. Only a loopback host may use http://. */
  endpoints: string[];
  token: string;
  /** The PEM text of the authority of the nodes' certificates. The default is the system's roots. */
  ca_certificate?: string;
  /** Sends every call to `endpoints` over HTTP/1.1, and to no other node. */
  via_proxy?: boolean;
}

export function loadConfig(path: string): Config {
  const text = new TextDecoder().decode(readFileSync(path));
  try {
    return JSON.parse(text);
  } catch {
    // The parser's message quotes the text, which has the token.
    throw new InputError(path, "is not JSON in UTF-8");
  }
}

/** Reports whether a token may be sent to `endpoint`. */
export function isSafeEndpoint(endpoint: string): boolean {
  if (!URL.canParse(endpoint)) return false;
  const { protocol, hostname } = new URL(endpoint);
  return protocol === "https:" || (protocol === "http:" && /^(localhost|127(\.\d+){3}|\[::1\])$/.test(hostname));
}

export function checkConfig(config: Config): void {
  if (typeof config !== "object" || config === null) throw new InputError("config", "is not an object");
  const { endpoints, token, ca_certificate, via_proxy = false, ...unknownFields } = config;
  for (const name of Object.keys(unknownFields)) throw new InputError(`config.${name}`, "is not a field of client.json");
  if (!Array.isArray(endpoints) || endpoints.length === 0) failInput("config.endpoints", endpoints, "an array of URLs");
  for (const [index, endpoint] of endpoints.entries()) {
    if (!isSafeEndpoint(endpoint)) failInput(`config.endpoints[${index}]`, endpoint, "an https:// URL, or http:// with a loopback host");
  }
  if (typeof token !== "string" || !/^[!-~]+$/.test(token)) throw new InputError("config.token", "is missing or not printable ASCII");
  if (typeof via_proxy !== "boolean") failInput("config.via_proxy", via_proxy, "a boolean");
  try {
    if (ca_certificate) new X509Certificate(ca_certificate);
  } catch {
    throw new InputError("config.ca_certificate", "is not the PEM text of a certificate");
  }
}
