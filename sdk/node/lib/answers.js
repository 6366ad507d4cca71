import { warn } from "./errors.js";
import { beganHere } from "./labels.js";
import { MAX_DATA, toBytes, tooLarge } from "./letter.js";
import { Queue } from "./queue.js";
import { Tally } from "./tally.js";

/** @import { Failed } from "./errors.js" */
/** @import { Arrival } from "./inbox.js" */

/** @typedef {Uint8Array | string | null | undefined | void} Answer */
/**
 * Its `content` is gone once it has a receipt, or if there is no answer.
 * @typedef {{seq: number, sentAt: number, size: number, content: Uint8Array | undefined}} Owed
 */

const MAX_BYTES = 64 << 20; // Of answers without a receipt. Beyond it no handler begins.
const MAX_PARKED_BYTES = 16 << 20;
const BYTES_PER_ANSWER = 1024;
const PAUSES_SECONDS = [0, 5, 30, 180, 1_200, 7_200, 86_400]; // After each failed try of the answer to a stored question.
const TRIES_BEFORE_PARKING = 4;
const MAX_AGE_MILLIS = 30 * 86_400_000; // For as long as a drop keeps mail.
// These say nothing about the asker.
const OWN_ERRORS = ["disconnected", "not_ready", "no_capacity"];

/** The stored questions of one stream that are handled, and not yet acknowledged. */
class Backlog {
  /** @type {Queue<Owed>} */ owed = new Queue();
  size = 0;
  underWay = 0;
  /** @type {Failed | undefined} Of the present try. */ error;
  /** In a row. */ failures = 0;
  /** @type {NodeJS.Timeout | undefined} */ timer;

  /** @param {Arrival} first */
  constructor({ session, message }) {
    this.session = session;
    this.stream = message.stream;
    this.streamId = message.streamId;
    this.asker = message.sender;
  }
}

/**
 * Sends what handlers return, and acknowledges their messages: a stored one only once its answer has a receipt.
 *
 * No failure proves that an asker has gone, so only age erases a question unanswered. An answer that keeps failing is
 * *parked*: it is tried ever more rarely, and no longer counts against the handlers' room.
 */
export class Answers {
  #onRoom;
  #held = new Tally();
  /** @type {Map<string, Backlog>} */ #backlogs = new Map();
  /** @type {Set<Backlog>} The oldest first. */ #parked = new Set();
  #parkedBytes = 0;

  /** @param {() => void} onRoom */
  constructor(onRoom) {
    this.#onRoom = onRoom;
  }

  hasRoom() {
    return this.#held.total < MAX_BYTES;
  }

  /** @param {string} asker */
  hasRoomFor(asker) {
    return 2 * this.#held.of(asker) < MAX_BYTES - this.#held.total;
  }

  /** @param {Arrival} arrival @param {Answer} answer */
  give(arrival, answer) {
    const { message, session } = arrival;
    let content = answer === undefined || answer === null ? undefined : toBytes(answer);
    if (content && beganHere(message)) {
      warn("A handler's result for an answer is not sent, or two bots could answer each other for ever");
      content = undefined;
    }
    if (session.isMailbox) return this.#owe(arrival, content);
    if (content) this.#watch(message.reply(content), message.sender, content.length + BYTES_PER_ANSWER);
    session.ackSoon(message.streamId, message.seq);
  }

  /** The next connection is shown their questions again. */
  onDisconnected() {
    for (const backlog of this.#backlogs.values()) this.#forget(backlog);
  }

  /** @param {Promise<unknown>} receipt of a live answer @param {string} asker @param {number} size */
  #watch(receipt, asker, size) {
    this.#held.add(asker, size);
    void receipt
      .catch((error) => warn(`An answer failed: ${error.message}`))
      .then(() => {
        this.#held.add(asker, -size);
        this.#onRoom();
      });
  }

  /** @param {Arrival} question @param {Uint8Array | undefined} content */
  #owe(question, content) {
    const { message, session, sentAt } = question;
    if (content && content.length > MAX_DATA) throw tooLarge();
    if (!session.admits(message)) return;
    const backlog = this.#backlogs.get(message.streamId) ?? new Backlog(question);
    this.#backlogs.set(message.streamId, backlog);
    const size = (content?.length ?? 0) + BYTES_PER_ANSWER;
    // A copy, since the handler may use its array again.
    backlog.owed.add({ seq: message.seq, sentAt, size, content: content && new Uint8Array(content) });
    this.#count(backlog, size);
    if (backlog.underWay === 0 && !backlog.timer) this.#try(backlog);
    this.#boundParked();
  }

  /**
   * Later answers wait for the end of this try, so that none can pass one that fails.
   * @param {Backlog} backlog
   */
  #try(backlog) {
    backlog.timer = backlog.error = undefined;
    this.#acknowledge(backlog);
    for (const owed of backlog.owed.toArray()) {
      if (!owed.content) continue;
      backlog.underWay++;
      backlog.session.reply(backlog.stream, backlog.asker, owed.content, { isResponse: true, anew: backlog.failures > 0 }).then(
        () => this.#onOutcome(backlog, owed, undefined),
        (error) => this.#onOutcome(backlog, owed, error),
      );
    }
    if (backlog.owed.length === 0) this.#forget(backlog);
  }

  /** @param {Backlog} backlog @param {Owed} owed @param {Failed | undefined} error */
  #onOutcome(backlog, owed, error) {
    if (this.#backlogs.get(backlog.streamId) !== backlog) return;
    backlog.underWay--;
    if (error) {
      backlog.error ??= error;
    } else {
      owed.content = undefined;
      backlog.failures = 0;
      this.#acknowledge(backlog);
      this.#setParked(backlog, false);
    }
    if (backlog.underWay > 0) return;
    if (backlog.error) this.#onFailedTry(backlog, backlog.error);
    else this.#try(backlog);
  }

  /** @param {Backlog} backlog @param {Failed} error */
  #onFailedTry(backlog, error) {
    const pause = PAUSES_SECONDS[Math.min(backlog.failures++, PAUSES_SECONDS.length - 1)];
    backlog.timer = setTimeout(() => this.#try(backlog), pause * 1000);
    if (backlog.failures === TRIES_BEFORE_PARKING) {
      warn(`An answer failed, so its question is kept, and it is tried again: ${error.message}`);
    }
    if (backlog.failures >= TRIES_BEFORE_PARKING && !OWN_ERRORS.includes(error.code)) this.#eraseAged(backlog);
    if (backlog.owed.length === 0) {
      this.#forget(backlog);
    } else if (backlog.failures >= TRIES_BEFORE_PARKING || (pause > 0 && !this.hasRoom())) {
      this.#setParked(backlog, true);
      this.#boundParked();
    }
  }

  /** @param {Backlog} backlog */
  #eraseAged(backlog) {
    const sentBy = performance.now() - MAX_AGE_MILLIS;
    const aged = backlog.owed.toArray().filter((owed) => owed.sentAt < sentBy && owed.content);
    if (aged.length === 0) return;
    warn(`${aged.length} questions are erased unanswered, since they are over 30 days old`);
    for (const owed of aged) owed.content = undefined;
    this.#acknowledge(backlog);
  }

  /** @param {Backlog} backlog */
  #acknowledge(backlog) {
    for (let owed; (owed = backlog.owed.peek()) && !owed.content; backlog.owed.take()) {
      this.#count(backlog, -owed.size);
      backlog.session.ackSoon(backlog.streamId, owed.seq);
    }
  }

  #boundParked() {
    while (this.#parkedBytes > MAX_PARKED_BYTES) {
      const [oldest] = this.#parked;
      warn("Too many answers have failed, so a stream of questions is left for the next connection");
      oldest.session.drop(oldest.streamId, oldest.owed.peek()?.seq ?? 0);
      this.#forget(oldest);
    }
  }

  /** @param {Backlog} backlog @param {boolean} isParked */
  #setParked(backlog, isParked) {
    if (isParked === this.#parked.has(backlog)) return;
    const { size } = backlog;
    this.#count(backlog, -size);
    if (isParked) this.#parked.add(backlog);
    else this.#parked.delete(backlog);
    this.#count(backlog, size);
  }

  /** @param {Backlog} backlog @param {number} size */
  #count(backlog, size) {
    backlog.size += size;
    if (this.#parked.has(backlog)) {
      this.#parkedBytes += size;
    } else {
      this.#held.add(backlog.asker, size);
      if (size < 0) this.#onRoom();
    }
  }

  /** @param {Backlog} backlog */
  #forget(backlog) {
    clearTimeout(backlog.timer);
    this.#count(backlog, -backlog.size);
    this.#parked.delete(backlog);
    this.#backlogs.delete(backlog.streamId);
  }
}
