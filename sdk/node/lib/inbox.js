import { Failed, HollowmereError } from "./errors.js";
import { Message } from "./message.js";
import { BYTES_PER_MESSAGE, newLabel } from "./outbox.js";
import { Queue } from "./queue.js";

/** @import { Connection, Line } from "./connection.js" */
/** @import { Outbox, Receipt } from "./outbox.js" */

export const CREDIT = 4 << 20;
// Beyond this a live message is dropped, and its sender is told of a failure. A mailbox's waits at the router.
const MAX_UNREAD_BYTES = 64 << 20;
// By then the sender of a dropped message has given up on its stream.
const STREAM_ENDS_MILLIS = 120_000;
// An answer through a drop keeps its stream open for a week, and a connection may have only so many.
const MAX_ANSWERED_STREAMS = 1024;

/** The messages of one connection that the application has not taken. It passes none whose time is up. */
export class Inbox {
  #outbox;
  #isMailbox;
  /** @type {Queue<Message>} */ #unread = new Queue();
  #unreadBytes = 0;
  #credit = CREDIT;
  /** @type {Map<string, {from: number, until: number}>} */ #dropped = new Map();
  /** @type {Set<string>} */ #answered = new Set();

  /** @param {Connection} connection @param {Outbox} outbox @param {boolean} isMailbox */
  constructor(connection, outbox, isMailbox) {
    this.connection = connection;
    this.#outbox = outbox;
    this.#isMailbox = isMailbox;
  }

  /** @param {Line} event */
  receive(event) {
    const message = new Message(event, this);
    this.#credit -= message.data.length + BYTES_PER_MESSAGE;
    return message;
  }

  /** @param {Message} message */
  add(message) {
    if (this.#unreadBytes > MAX_UNREAD_BYTES && !this.#isMailbox) return this.drop(message);
    this.#unread.add(message);
    this.#unreadBytes += message.data.length + BYTES_PER_MESSAGE;
  }

  take() {
    for (let message; (message = this.#unread.take()); ) {
      this.#unreadBytes -= message.data.length + BYTES_PER_MESSAGE;
      if (this.admits(message)) return message;
    }
    return undefined;
  }

  /** @param {Message} message */
  admits(message) {
    if (message.deadline <= Date.now()) this.drop(message);
    return !this.#isDropped(message) && !this.connection.hasEnded;
  }

  /**
   * The rest of its stream goes with it, since an ack covers all earlier messages.
   * @param {Message} message
   */
  drop(message) {
    const now = performance.now();
    for (const [stream, { until }] of this.#dropped) {
      if (until >= now) break;
      this.#dropped.delete(stream);
    }
    if (this.#isDropped(message)) return;
    const until = this.#isMailbox ? Infinity : now + STREAM_ENDS_MILLIS;
    this.#dropped.set(message.streamId, { from: message.seq, until });
  }

  /**
   * An answer may be behind mail that nobody takes, so a mailbox is read further ahead for it.
   * @param {boolean} awaitsAnswer
   */
  giveCredit(awaitsAnswer) {
    const more = (awaitsAnswer ? MAX_UNREAD_BYTES : CREDIT) - this.#unreadBytes - this.#credit;
    if (!this.#isMailbox || more < CREDIT / 4) return;
    this.#credit += more;
    this.connection.write({ op: "credit", bytes: more });
  }

  /** @param {Message} message @returns {Promise<unknown>} */
  ack(message) {
    return this.#isDropped(message)
      ? Promise.reject(new HollowmereError("timeout", "A message of that stream came too late."))
      : this.connection.call({ op: "ack", stream: message.streamId, seq: message.seq });
  }

  /** @param {Message} message @param {Uint8Array | string} data @returns {Promise<Receipt>} */
  reply(message, data, anew = false) {
    if (this.connection.hasEnded) {
      return Promise.reject(new Failed("disconnected", "not_delivered", "Its stream ended with the connection."));
    }
    const request = anew ? { stream: newLabel(), answers: message.stream } : { stream: message.stream };
    if (this.#isMailbox) {
      this.#answered.delete(request.stream);
      this.#answered.add(request.stream);
      if (this.#answered.size > MAX_ANSWERED_STREAMS) {
        const [oldest] = this.#answered;
        this.#answered.delete(oldest);
        this.connection.write({ op: "close", stream: oldest });
      }
    }
    return this.#outbox.send({ op: "send", ...request }, data);
  }

  /** @param {Message} message */
  #isDropped(message) {
    return message.seq >= (this.#dropped.get(message.streamId)?.from ?? Infinity);
  }
}
