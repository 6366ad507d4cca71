import { resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { Connection } from "./connection.js";
import { Failed, HollowmereError, warn } from "./errors.js";
import { CREDIT, Inbox } from "./inbox.js";
import { newLabel, Outbox } from "./outbox.js";
import { acknowledge, Responder } from "./responder.js";

/** @import { Line } from "./connection.js" */
/** @import { Message } from "./message.js" */
/** @import { Receipt } from "./outbox.js" */
/** @import { Handler } from "./responder.js" */

const RETRY_MILLIS = 500;
const LONGEST_TIMER_MILLIS = 2 ** 31 - 1;
const PASSING_ERRORS = ["disconnected", "not_ready", "no_capacity", "timeout", "in_use", "mailbox_unavailable"];

/**
 * Opens an address at the router whose data directory is `data`, and resolves once it works.
 *
 * The same `name` gives the same address each time. With none it is a throwaway, which can only begin conversations.
 * A mailbox takes messages while you are away. A new one needs `hosts`, which is a token, or `oneCopy`.
 *
 * @param {string} data
 * @param {string} [name]
 * @param {{publish?: boolean, mailbox?: boolean, hosts?: string, oneCopy?: boolean, slot?: number}} [options]
 */
export function open(data, name, { publish = name !== undefined, mailbox, hosts, oneCopy, slot } = {}) {
  const opening = { op: "open", name, publish, slot };
  const mail = { mailbox: true, credit: CREDIT, hosts: hosts?.trim(), one_copy: oneCopy || undefined };
  return Destination.open(resolve(data), mailbox || hosts !== undefined || oneCopy ? { ...opening, ...mail } : opening);
}

/** An address of yours. `for await` gives its messages. If the router restarts, it is opened again. */
export class Destination {
  /** A throwaway has a new one after the router's restart. */
  address = "";
  /** @type {string | undefined} Where a mailbox with hosts takes mail while its router is off. */
  drop;
  /** @type {number | undefined} The Unix milliseconds before which a mailbox may have lost mail. */
  unbrokenSince;
  #data;
  #opening;
  #outbox = new Outbox();
  #inbox;
  /** @type {Map<string, {resolve: (answer: Message) => void, reject: (error: Error) => void}>} */
  #questions = new Map();
  /** @type {(() => void)[]} */ #sleepers = [];
  #closed = false;
  /** @type {HollowmereError | undefined} */ #error;

  /** @private @param {string} data @param {Line} opening */
  constructor(data, opening) {
    this.#data = data;
    this.#opening = opening;
    this.#inbox = this.#newInbox();
  }

  /** @param {string} data @param {Line} opening */
  static async open(data, opening) {
    const destination = new Destination(data, opening);
    await destination.#connect();
    void destination.#stayOpen();
    return destination;
  }

  /**
   * Sends up to 1 MiB to an address or a drop. Resolves to its receipt, or rejects with `Failed`.
   *
   * Messages to one peer arrive in the order of these calls. A mailbox keeps only one of those with the same `key`.
   *
   * @param {string} to @param {Uint8Array | string} data @param {{key?: string}} [options] @returns {Promise<Receipt>}
   */
  send(to, data, { key } = {}) {
    return this.#outbox.send({ op: "send", stream: this.#outbox.labelFor(to), to, key }, data);
  }

  /**
   * Sends a message on a stream of its own, and resolves to the first answer, which it acknowledges.
   * `timeout` is in milliseconds, and may be Infinity.
   *
   * @param {string} to @param {Uint8Array | string} data @param {{key?: string, timeout?: number}} [options]
   * @returns {Promise<Message>}
   */
  async request(to, data, { key, timeout = 120_000 } = {}) {
    if (/^\s*hollowmere:drop:/i.test(to) && !this.drop && !this.#opening.publish) {
      throw new Failed("bad_request", "not_delivered", "No answer could come back. Open a mailbox with hosts.");
    }
    /** @type {Line} */
    const request = { op: "send", stream: newLabel(), to, key };
    let timer;
    try {
      return await new Promise((resolve, reject) => {
        this.#questions.set(request.stream, { resolve, reject });
        this.#outbox.send(request, data).catch(reject);
        this.#inbox.giveCredit(true);
        const giveUp = () =>
          reject(new HollowmereError("timeout", "No answer came in time. The question may have arrived."));
        if (timeout <= LONGEST_TIMER_MILLIS) timer = setTimeout(giveUp, timeout);
      });
    } finally {
      clearTimeout(timer);
      request.data = undefined;
      this.#questions.delete(request.stream);
      this.#inbox.connection.write({ op: "close", stream: request.stream });
    }
  }

  /**
   * Answers each message with what `handler` returns, unless that is nothing, and acknowledges it. Until closed.
   * @param {Handler} handler
   */
  async onRequest(handler) {
    let responder = new Responder(handler, this.#inbox);
    while (this.#isOpen()) {
      if (responder.inbox !== this.#inbox) responder = new Responder(handler, this.#inbox);
      const message = this.#take();
      const wait = message ? responder.add(message) : this.#news();
      if (wait) await wait;
    }
  }

  /**
   * Any other request of the application socket, such as `status`, `ping` or `wake`.
   * @param {string} op @param {Line} [fields]
   */
  call(op, fields) {
    return this.#inbox.connection.call({ op, ...fields });
  }

  /** The address goes offline, unless it is a mailbox. Messages that have no outcome yet fail. */
  async close() {
    this.#end(undefined);
    await this.#inbox.connection.ended;
  }

  async *[Symbol.asyncIterator]() {
    while (this.#isOpen()) {
      const message = this.#take();
      if (message) yield message;
      else await this.#news();
    }
  }

  #isOpen() {
    if (this.#error) throw this.#error;
    return !this.#closed;
  }

  #take() {
    const message = this.#inbox.take();
    this.#inbox.giveCredit(this.#questions.size > 0);
    return message;
  }

  /** @returns {Promise<void>} */
  #news() {
    return new Promise((resolve) => this.#sleepers.push(resolve));
  }

  #wake() {
    if (this.#sleepers.length > 0) for (const sleeper of this.#sleepers.splice(0)) sleeper();
  }

  #newInbox() {
    return new Inbox(new Connection((event) => this.#onEvent(event)), this.#outbox, "mailbox" in this.#opening);
  }

  async #connect() {
    const { connection } = this.#inbox;
    try {
      await connection.connect(this.#data);
      const reply = await connection.call(this.#opening);
      this.address = reply.address;
      this.drop = reply.drop;
      this.unbrokenSince = reply.unbroken_since;
    } catch (error) {
      connection.close();
      throw error;
    }
    this.#outbox.onConnected(connection);
  }

  async #stayOpen() {
    while (!this.#closed) {
      await this.#inbox.connection.ended;
      this.#outbox.onDisconnected(this.#closed);
      if (!this.#opening.mailbox) this.#failQuestions();
      await this.#reopen();
    }
  }

  async #reopen() {
    while (!this.#closed) {
      await sleep(RETRY_MILLIS);
      if (this.#closed) return;
      this.#inbox = this.#newInbox();
      try {
        return await this.#connect();
      } catch (error) {
        if (!(error instanceof HollowmereError)) throw error;
        if (!PASSING_ERRORS.includes(error.code)) this.#end(error);
      }
    }
  }

  /** @param {Line} event */
  #onEvent(event) {
    switch (event.event) {
      case "message":
        return this.#onMessage(this.#inbox.receive(event));
      case "delivered":
      case "failed":
        return this.#outbox.onEvent(event);
      case "closed":
        this.#outbox.onEvent(event);
        if (this.#opening.mailbox) return;
        return this.#fail(event.stream, event.reason, "The stream ended without an answer.");
      case "restored":
        return warn(event.hint);
      case "stopped":
        if (!PASSING_ERRORS.includes(event.error)) this.#end(new HollowmereError(event.error, event.hint));
    }
  }

  /** @param {Message} message */
  #onMessage(message) {
    const label = message.answers ?? message.stream;
    const question = this.#questions.get(label);
    if (!question) {
      this.#inbox.add(message);
      this.#wake();
    } else if (this.#inbox.admits(message)) {
      this.#questions.delete(label);
      acknowledge(message);
      question.resolve(message);
    }
    this.#inbox.giveCredit(this.#questions.size > 0);
  }

  /** @param {HollowmereError | undefined} error */
  #end(error) {
    this.#closed = true;
    this.#error ??= error;
    this.#inbox.connection.close();
    this.#outbox.onDisconnected(true);
    this.#failQuestions();
    this.#wake();
  }

  #failQuestions() {
    for (const label of this.#questions.keys()) {
      this.#fail(label, "disconnected", "The connection ended before an answer came.");
    }
  }

  /**
   * Behind the question's own failure, which says whether it may have arrived.
   * @param {string} label @param {string} code @param {string} hint
   */
  #fail(label, code, hint) {
    const question = this.#questions.get(label);
    if (question) queueMicrotask(() => question.reject(new HollowmereError(code, hint)));
  }
}
