import { randomUUID } from "node:crypto";
import { DISCONNECTED } from "./connection.js";
import { Failed } from "./errors.js";
import { Queue } from "./queue.js";

/** @import { Connection, Line } from "./connection.js" */

/**
 * @typedef {object} Receipt
 * @property {"acknowledged" | "stored" | "held"} kind by the application, on two hosts, or on a mailbox's one disk
 * @property {Date} [until] for a drop, how long the message waits to be read
 */

/**
 * @typedef {object} Letter
 * @property {Line} request
 * @property {number} size
 * @property {(receipt: Receipt) => void} resolve
 * @property {(error: Failed) => void} reject
 */

export const BYTES_PER_MESSAGE = 256;
const MAX_DATA = 1 << 20;
// The router reads nothing behind a send that exceeds this, not even the acks that a peer waits for.
const MAX_UNANSWERED_BYTES = 8 << 20;
const RECONNECT_MILLIS = 60_000;

export function newLabel() {
  return randomUUID();
}

/** Takes each message to its one outcome. While the router is away, new ones wait for it. */
export class Outbox {
  /** @type {Connection | undefined} */ #connection;
  #closed = false;
  /** @type {Queue<Letter>} */ #waiting = new Queue();
  #unansweredBytes = 0;
  /** @type {Map<string, Letter>} */ #accepted = new Map();
  /** @type {Map<string, string>} */ #labelsByPeer = new Map();
  /** @type {Map<string, string>} */ #peersByLabel = new Map();
  /** @type {NodeJS.Timeout | undefined} */ #patience;

  /**
   * Messages to one peer share a stream, and so arrive in order, until it ends.
   * @param {string} to
   */
  labelFor(to) {
    let label = this.#labelsByPeer.get(to);
    if (label === undefined) {
      label = newLabel();
      this.#labelsByPeer.set(to, label);
      this.#peersByLabel.set(label, to);
    }
    return label;
  }

  /**
   * A request whose `data` is deleted while it waits is never sent.
   * @param {Line} request @param {Uint8Array | string} data @returns {Promise<Receipt>}
   */
  send(request, data) {
    if (typeof data !== "string" && !(data instanceof Uint8Array)) {
      throw new TypeError("A message is a string or a Uint8Array.");
    }
    const content = typeof data === "string" ? Buffer.from(data) : Buffer.from(data.buffer, data.byteOffset, data.length);
    return new Promise((resolve, reject) => {
      if (content.length > MAX_DATA) throw new Failed("too_large", "not_delivered", "A message has at most 1 MiB.");
      request.data = content.toString("base64");
      this.#waiting.add({ request, size: content.length + BYTES_PER_MESSAGE, resolve, reject });
      this.#write();
    });
  }

  /** @param {Connection} connection */
  onConnected(connection) {
    this.#connection = connection;
    this.#stopTimer();
    this.#write();
  }

  /** @param {boolean} forGood */
  onDisconnected(forGood) {
    this.#connection = undefined;
    this.#closed = forGood;
    this.#labelsByPeer.clear();
    this.#peersByLabel.clear();
    for (const letter of this.#accepted.values()) letter.reject(new Failed("disconnected", "unknown"));
    this.#accepted.clear();
    this.#giveUp(); // They must not pass an earlier message whose fate is unknown.
  }

  /** @param {Line} event */
  onEvent(event) {
    if (event.event !== "delivered") this.#forget(event.stream);
    const name = `${event.seq} ${event.stream}`;
    const letter = this.#accepted.get(name);
    this.#accepted.delete(name);
    if (event.event !== "delivered") letter?.reject(new Failed(event.reason, event.outcome));
    else letter?.resolve("until" in event ? { kind: event.as, until: new Date(event.until) } : { kind: event.as });
  }

  #write() {
    if (this.#closed) return this.#giveUp();
    if (!this.#connection) {
      this.#patience ??= setTimeout(() => this.#giveUp(), RECONNECT_MILLIS);
      return;
    }
    while (!this.#connection.hasEnded) {
      const letter = this.#waiting.peek();
      if (!letter || this.#unansweredBytes + letter.size > MAX_UNANSWERED_BYTES) return;
      this.#waiting.take();
      if (letter.request.data === undefined) continue;
      this.#unansweredBytes += letter.size;
      this.#connection.write(letter.request, (reply) => this.#onReply(letter, reply));
    }
  }

  /** @param {Letter} letter @param {Line} reply */
  #onReply(letter, reply) {
    this.#unansweredBytes -= letter.size;
    const label = letter.request.stream;
    letter.request.data = undefined;
    if (reply.ok) {
      this.#accepted.set(`${reply.seq} ${label}`, letter);
    } else if (reply === DISCONNECTED) {
      letter.reject(new Failed("disconnected", "unknown"));
    } else {
      if (reply.error !== "bad_request") this.#forget(label); // That leaves the stream as it was.
      letter.reject(new Failed(reply.error, "not_delivered", reply.hint));
    }
    this.#write();
  }

  #giveUp() {
    this.#stopTimer();
    for (let letter; (letter = this.#waiting.take()); ) {
      letter.reject(new Failed("disconnected", "not_delivered", "The router is not connected."));
    }
  }

  #stopTimer() {
    clearTimeout(this.#patience);
    this.#patience = undefined;
  }

  /** @param {string} label */
  #forget(label) {
    const peer = this.#peersByLabel.get(label);
    this.#peersByLabel.delete(label);
    if (peer !== undefined) this.#labelsByPeer.delete(peer);
  }
}
