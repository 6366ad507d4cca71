import { randomBytes } from "node:crypto";
import { resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { Answers } from "./answers.js";
import { Connection } from "./connection.js";
import { Failed, HollowmereError, warn } from "./errors.js";
import { CREDIT, Inbox } from "./inbox.js";
import { labelOf, questionLabel, questionOf } from "./labels.js";
import { Letter } from "./letter.js";
import { isDrop, Outbox, peerOf } from "./outbox.js";
import { Responder } from "./responder.js";
import { Session } from "./session.js";

/** @import { Line } from "./connection.js" */
/** @import { Arrival } from "./inbox.js" */
/** @import { Receipt } from "./letter.js" */
/** @import { Message } from "./message.js" */
/** @import { Handler } from "./responder.js" */

const SEND_WINDOW = 8 << 20; // Unless the router names another.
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
export function open(data, name, { publish, mailbox, hosts, oneCopy, slot } = {}) {
  /** @type {Line} */
  const opening = { op: "open", name: name ?? undefined, publish: publish ?? undefined, slot };
  // A message's key counts only for one sender, so a throwaway's address must outlast the router's restart.
  if (opening.name === undefined) opening.secret = randomBytes(32).toString("hex");
  if (mailbox || hosts !== undefined || oneCopy) {
    // Without `publish`, it stays published or not as it was.
    Object.assign(opening, { mailbox: true, credit: CREDIT, hosts: hosts?.trim(), one_copy: oneCopy || undefined });
  } else {
    opening.publish ??= opening.name !== undefined;
  }
  return Destination.open(resolve(data), opening);
}

/** An address of yours. `for await` gives its messages. If the router restarts, it is opened again. */
export class Destination {
  address = "";
  /** @type {string | undefined} Where a mailbox with hosts takes mail while its router is off. */
  drop;
  /** @type {number | undefined} The Unix milliseconds before which a mailbox may have lost mail. */
  unbrokenSince;
  #data;
  #opening;
  #outbox = new Outbox();
  #inbox;
  #answers;
  #responder;
  /** @type {Map<string, {resolve: (answer: Arrival) => void, reject: (error: Error) => void}>} */
  #questions = new Map();
  /** @type {Map<string, string>} The label of the latest request of each keyed question. */
  #repeats = new Map();
  /** @type {Connection | undefined} The latest, which may not have reached the router yet. */
  #dialled;

  /** @private @param {string} data @param {Line} opening */
  constructor(data, opening) {
    this.#data = data;
    this.#opening = opening;
    this.#inbox = new Inbox(this.#newSession());
    this.#answers = new Answers(() => this.#inbox.wake());
    this.#responder = new Responder(this.#inbox, this.#answers);
  }

  /** @param {string} data @param {Line} opening */
  static async open(data, opening) {
    const destination = new Destination(data, opening);
    await destination.#connect(destination.#inbox.session);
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
    const letter = letterTo(to, data, key);
    this.#outbox.send(letter);
    return letter.receipt;
  }

  /**
   * Sends a message on a stream of its own, and resolves to the first answer, which it acknowledges.
   * `timeout` is in milliseconds, and may be Infinity.
   *
   * @param {string} to @param {Uint8Array | string} data @param {{key?: string, timeout?: number}} [options]
   * @returns {Promise<Message>}
   */
  async request(to, data, { key, timeout = 120_000 } = {}) {
    if (isDrop(peerOf(String(to))) && !this.#opening.mailbox && !this.#opening.publish) {
      throw new Failed("bad_request", "not_delivered", "No answer could come back. Open a mailbox with hosts.");
    }
    const question = letterTo(to, data, key);
    const label = questionLabel(peerOf(to), key);
    const keyed = question.isDone ? undefined : questionOf(label);
    if (keyed) this.#repeats.set(keyed, label);
    let timer;
    try {
      /** @type {Arrival} */
      const { message, session } = await new Promise((resolve, reject) => {
        this.#questions.set(label, { resolve, reject });
        this.#outbox.ask(label, question);
        question.receipt.catch((error) => this.#takeQuestion(label)?.reject(error));
        this.#inbox.setStarved(label, true);
        const giveUp = () => this.#fail(label, "timeout", "No answer came in time. The question may have arrived.");
        if (timeout <= LONGEST_TIMER_MILLIS) timer = setTimeout(giveUp, timeout);
        if (keyed) for (const streamId of this.#inbox.streamsAnswering(keyed)) this.#answerFrom(streamId, label);
      });
      session.ackSoon(message.streamId, message.seq);
      session.writeAcks();
      this.#outbox.close(label);
      process.nextTick(() => this.#inbox.giveBack(message.streamId)); // By then the caller has it.
      return message;
    } catch (error) {
      question.fail(/** @type {Error} */ (error));
      this.#outbox.linger(label); // A late answer may have no other way.
      throw error;
    } finally {
      clearTimeout(timer);
      if (keyed && this.#repeats.get(keyed) === label) this.#repeats.delete(keyed);
      this.#inbox.setStarved(label, false);
    }
  }

  /**
   * Answers each message with what `handler` returns, unless that is nothing, and acknowledges it. Until closed.
   * @param {Handler} handler
   */
  onRequest(handler) {
    return this.#responder.run(handler);
  }

  /**
   * Any other request of the application socket, such as `status`, `ping` or `wake`.
   * @param {string} op @param {Line} [fields]
   */
  call(op, fields) {
    this.#inbox.session.writeAcks(); // Requests take effect in order.
    return this.#inbox.session.connection.call({ op, ...fields });
  }

  /** The address goes offline, unless it is a mailbox. Messages that have no outcome yet fail. */
  async close() {
    this.#end(undefined);
    await this.#dialled?.ended;
  }

  async *[Symbol.asyncIterator]() {
    while (this.#inbox.staysOpen()) {
      const message = this.#inbox.take();
      if (message) yield message;
      else await this.#inbox.news();
    }
  }

  #newSession() {
    return new Session(new Connection((event) => this.#onEvent(event)), this.#outbox, "mailbox" in this.#opening);
  }

  /** @param {Session} session @param {Line} [more] */
  async #connect(session, more) {
    const { connection } = session;
    this.#dialled = connection;
    let reply;
    try {
      await connection.connect(this.#data);
      this.#inbox.begin(session);
      reply = await connection.call({ ...this.#opening, ...more });
    } catch (error) {
      connection.close();
      throw error;
    }
    this.address = reply.address;
    // Or a router that has lost its disk would make new keys.
    if (this.#opening.name !== undefined) this.#opening.address = this.address;
    // Or it would publish a mailbox that is reached only by its drop.
    if (reply.publish === false) this.#opening.publish = false;
    this.drop = reply.drop;
    this.unbrokenSince = reply.unbroken_since;
    this.#outbox.onConnected(connection, reply.send_window ?? SEND_WINDOW);
    this.#inbox.giveCredit();
  }

  async #stayOpen() {
    while (!this.#inbox.isClosed) {
      await this.#inbox.session.connection.ended;
      this.#answers.onDisconnected();
      this.#outbox.onDisconnected(this.#inbox.isClosed);
      if (!this.#opening.mailbox) this.#failQuestions();
      await this.#reopen();
    }
  }

  async #reopen() {
    let hint = "";
    /** @type {Line} */
    let anew = {};
    while (!this.#inbox.isClosed) {
      await sleep(RETRY_MILLIS);
      if (this.#inbox.isClosed) return;
      try {
        return await this.#connect(this.#newSession(), anew);
      } catch (error) {
        if (!(error instanceof HollowmereError)) throw error;
        // A router that has lost its disk has no keys, and then does not know where the mail is kept.
        const { mailbox, hosts, one_copy } = { ...this.#opening, ...anew };
        const isUnplaced = error.code === "bad_request" && mailbox && hosts === undefined && !one_copy;
        if (isUnplaced && !this.drop) {
          anew = { one_copy: true };
        } else if (isUnplaced || error.code === "wrong_keys") {
          // A program that ended might be given new keys.
          if (hint !== error.hint) warn(`The address stays offline until it is restored: ${error.hint}`);
          hint = error.hint;
        } else if (!PASSING_ERRORS.includes(error.code)) {
          this.#end(error);
        }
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
        return this.#outbox.onOutcome(event);
      case "closed":
        this.#outbox.onClosed(event);
        if (this.#opening.mailbox) return;
        return this.#fail(event.stream, event.reason, "The stream ended without an answer.");
      case "restored":
        return warn(event.hint);
      case "stopped":
        if (!PASSING_ERRORS.includes(event.error)) this.#end(new HollowmereError(event.error, event.hint));
    }
  }

  /** @param {Arrival} arrival */
  #onMessage(arrival) {
    const named = labelOf(arrival.message);
    const keyed = questionOf(named);
    const label = keyed && !this.#questions.has(named) ? (this.#repeats.get(keyed) ?? named) : named;
    this.#inbox.add(arrival, this.#questions.has(label));
    this.#answerFrom(arrival.message.streamId, label);
    this.#inbox.giveCredit();
  }

  /** @param {string} streamId @param {string} label of a request, which may have ended */
  #answerFrom(streamId, label) {
    const first = this.#questions.has(label) && this.#inbox.lendFirst(streamId);
    if (first) this.#takeQuestion(label)?.resolve(first);
  }

  /**
   * Whoever takes it settles it, so that no answer is given to a request that has failed.
   * @param {string} label
   */
  #takeQuestion(label) {
    const question = this.#questions.get(label);
    this.#questions.delete(label);
    return question;
  }

  /** @param {HollowmereError | undefined} error */
  #end(error) {
    this.#inbox.close(error);
    this.#inbox.session.writeAcks();
    this.#dialled?.close();
    this.#answers.onDisconnected();
    this.#outbox.onDisconnected(true);
    this.#failQuestions();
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
    if (!this.#questions.has(label)) return;
    queueMicrotask(() => this.#takeQuestion(label)?.reject(new HollowmereError(code, hint)));
  }
}

/** @param {string} to @param {Uint8Array | string} data @param {string | undefined} key */
function letterTo(to, data, key) {
  if (typeof to !== "string" || (key !== undefined && typeof key !== "string")) {
    throw new TypeError("An address and a key are strings.");
  }
  return new Letter(data, { to, key });
}
