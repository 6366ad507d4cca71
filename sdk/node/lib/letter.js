import { Failed } from "./errors.js";

/** @import { Line } from "./connection.js" */

/**
 * @typedef {object} Receipt
 * @property {"acknowledged" | "stored" | "held"} kind by the application, on two hosts, or on a mailbox's one disk
 * @property {Date} [until] for a drop, how long the message waits to be read
 */

export const MAX_DATA = 1 << 20;
export const BYTES_PER_MESSAGE = 256;

/** An outgoing message. If it fails before it is written, it is never sent. */
export class Letter {
  isDone = false;
  /** @type {(receipt: Receipt) => void} */ #resolve = () => {};
  /** @type {(error: Error) => void} */ #reject = () => {};

  /** @param {Uint8Array | string} data @param {Line} fields */
  constructor(data, fields) {
    const content = toBytes(data);
    this.fields = fields;
    this.size = content.length + BYTES_PER_MESSAGE;
    // A copy, since the program may use its array again.
    this.base64 = content.length > MAX_DATA ? "" : content.toString("base64");
    /** @type {Promise<Receipt>} */
    this.receipt = new Promise((resolve, reject) => ([this.#resolve, this.#reject] = [resolve, reject]));
    if (content.length > MAX_DATA) this.fail(tooLarge());
  }

  /** @param {Error} error */
  fail(error) {
    this.isDone = true;
    this.base64 = "";
    this.#reject(error);
  }

  /** @param {Line} outcome */
  settle(outcome) {
    if (outcome.event === "failed") return this.fail(new Failed(outcome.reason, outcome.outcome));
    this.isDone = true;
    this.#resolve("until" in outcome ? { kind: outcome.as, until: new Date(outcome.until) } : { kind: outcome.as });
  }
}

/** @param {Uint8Array | string} data */
export function toBytes(data) {
  if (typeof data === "string") return Buffer.from(data);
  if (data instanceof Uint8Array) return Buffer.from(data.buffer, data.byteOffset, data.length);
  throw new TypeError("A message is a string or a Uint8Array.");
}

export function tooLarge() {
  return new Failed("too_large", "not_delivered", "A message has at most 1 MiB.");
}
