import { checkServerIdentity, type PeerCertificate } from "node:tls";
import type { GetRoutingResponse } from "./gen/pollard/v1/cluster_pb.js";

/** Starts the common name of a cluster's own authority. A certificate of a public authority has no enrollment ID. */
const authorityNamePrefix = "Pollard authority ";

/** The revoked certificates of the newest configuration that any node has reported. */
export class RevocationList {
  #routing?: GetRoutingResponse;

  /** Returns true if `routing` is newer than every earlier one. */
  mergeRouting(routing: GetRoutingResponse): boolean {
    const isNewer = routing.configVersion > (this.#routing?.configVersion ?? 0n);
    if (isNewer) this.#routing = routing;
    return isNewer;
  }

  isRevoked(certificate: PeerCertificate): boolean {
    if (!this.#routing) return false;
    const { minCertificateNotBefore, retiredEnrollmentIds, requiresEnrollment, unenrolledNames } = this.#routing;
    const { CN: name = "", serialNumber: id } = certificate.subject as { CN?: string; serialNumber?: string };
    const notBefore = BigInt(Date.parse(certificate.valid_from) / 1000);
    if (Object.hasOwn(minCertificateNotBefore, name) && notBefore < minCertificateNotBefore[name]) return true;
    if (id) return retiredEnrollmentIds.includes(id);
    return requiresEnrollment && String(certificate.issuer.CN).startsWith(authorityNamePrefix) && !unenrolledNames.includes(name);
  }

  /** Replaces the function of that name in the options of a TLS connection. */
  checkServerIdentity(host: string, certificate: PeerCertificate): Error | undefined {
    if (!this.isRevoked(certificate)) return checkServerIdentity(host, certificate);
    return Object.assign(new Error(`the certificate of ${certificate.subject.CN} at ${host} is revoked`), { code: "CERT_REVOKED" });
  }
}
