import { beganHere } from "./labels.js";

/** @import { Line } from "./connection.js" */
/** @import { Session } from "./session.js" */

/** A message that has arrived. docs/application-socket.md explains its fields. */
export class Message {
  #session;

  /** @param {Line} event @param {Session} session */
  constructor(event, session) {
    this.#session = session;
    /** @type {Uint8Array} */ this.data = Buffer.from(event.data, "base64");
    /** @type {string} */ this.sender = event.from;
    /** @type {string} */ this.stream = event.stream;
    /** @type {string} With `seq`, a stored message's lasting name. */
    this.streamId = event.stream_id ?? event.stream;
    /** @type {number} */ this.seq = event.seq;
    /** @type {number} When to acknowledge it by, in Unix milliseconds. A mailbox's messages have for ever. */
    this.deadline = event.deadline ?? Infinity;
    /** Whether a mailbox may have shown it before. */
    this.again = event.again === true;
    /** Whether earlier messages of its stream are missing. */
    this.gap = event.gap === true;
    /** @type {string | undefined} */ this.answers = event.answers;
    /** @type {string | undefined} */ this.replyTo = event.reply_to;
    /** @type {string | undefined} */ this.reader = event.reader;
  }

  /** Its data as UTF-8. Bytes that are not become U+FFFD. */
  get text() {
    return Buffer.from(this.data.buffer, this.data.byteOffset, this.data.length).toString();
  }

  /** Says that you have this and every earlier message of its stream. Await it to know that this has counted. */
  ack() {
    const counted = this.#session.ack(this);
    counted.catch(() => {}); // A router's restart must not end a program that does not wait.
    return counted;
  }

  /**
   * Answers on its stream, or through its sender's drop.
   * @param {Uint8Array | string} data
   */
  reply(data) {
    const isResponse = !beganHere(this);
    // Under the router's label, what comes back would look like a conversation that the peer began.
    const anew = this.#session.isMailbox && !isResponse && this.stream !== this.answers;
    return this.#session.reply(this.stream, this.sender, data, { isResponse, anew });
  }
}
