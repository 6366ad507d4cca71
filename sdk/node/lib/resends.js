import { Letter } from "./letter.js";

/** @import { Line } from "./connection.js" */

/** @typedef {{number: number, until: number, fields: Line, base64: string, size: number}} Doubt */

const MAX_BYTES = 64 << 20;
const MAX_MAILBOXES = 4096;
const KEEP_MILLIS = 6 * 86_400_000; // A mailbox knows a key for seven days.

/**
 * Keyed letters to mailboxes that failed as `unknown`. A host may have one, and show it after the peer's later mail.
 *
 * So a copy of each leads the peer's next stream: a mailbox shows only one of the two, and before what follows either.
 * Any other receiver would show both.
 */
export class Resends {
  /** @type {Set<string>} */ #mailboxes = new Set();
  /** @type {Map<string, Map<string, Doubt>>} By peer and key. */ #doubts = new Map();
  #bytes = 0;

  /** @param {string} peer @param {Letter} letter @param {string} kind */
  onReceipt(peer, letter, kind) {
    this.#mailboxes.delete(peer);
    if (kind !== "acknowledged") this.#mailboxes.add(peer);
    if (this.#mailboxes.size > MAX_MAILBOXES) {
      const [oldest] = this.#mailboxes;
      this.#mailboxes.delete(oldest);
    }
    this.#forget(peer, letter.fields.key);
  }

  /** @param {string} peer @param {Letter} letter */
  onUnknown(peer, { number, madeAt, fields, base64, size }) {
    const isMailbox = this.#mailboxes.has(peer) || peer.startsWith("hollowmere:drop:");
    const doubts = this.#doubts.get(peer) ?? new Map();
    if (fields.key === undefined || !isMailbox || doubts.has(fields.key)) return;
    doubts.set(fields.key, { number, until: madeAt + KEEP_MILLIS, fields, base64, size });
    this.#doubts.set(peer, doubts);
    this.#bytes += size;
    while (this.#bytes > MAX_BYTES) {
      const [[oldest, [[key]]]] = this.#doubts;
      this.#forget(oldest, key);
    }
  }

  /** @param {string} peer */
  copiesFor(peer) {
    const copies = [];
    for (const doubt of [...(this.#doubts.get(peer)?.values() ?? [])].sort((a, b) => a.number - b.number)) {
      if (doubt.until < Date.now()) {
        this.#forget(peer, doubt.fields.key);
      } else {
        const copy = new Letter(Buffer.from(doubt.base64, "base64"), doubt.fields);
        copy.receipt.catch(() => {});
        copies.push(copy);
      }
    }
    return copies;
  }

  /** @param {string} peer @param {string} key */
  #forget(peer, key) {
    const doubts = this.#doubts.get(peer);
    this.#bytes -= doubts?.get(key)?.size ?? 0;
    if (doubts?.delete(key) && doubts.size === 0) this.#doubts.delete(peer);
  }
}
