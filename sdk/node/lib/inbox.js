import { BYTES_PER_MESSAGE } from "./letter.js";
import { Message } from "./message.js";
import { Queue } from "./queue.js";
import { Tally } from "./tally.js";

/** @import { Line } from "./connection.js" */
/** @import { HollowmereError } from "./errors.js" */
/** @import { Session } from "./session.js" */

/**
 * A message, with what only the library needs of it. `sentAt` is by `performance.now`.
 * @typedef {{message: Message, session: Session, size: number, sentAt: number}} Arrival
 */

export const CREDIT = 4 << 20;
// Beyond this a live message is dropped, and its sender is told of a failure. A mailbox's waits at the router.
const MAX_UNREAD_BYTES = 64 << 20;
// Beside that, for live senders who have little unread.
const RESERVE_BYTES = 16 << 20;

/**
 * The messages that the program has not taken. It passes none whose time is up, or whose connection has ended.
 *
 * An ack covers all earlier messages of its stream. So while the library has one in hand, for a handler or for a
 * request, its stream is *lent*, and nobody else is given the later ones.
 */
export class Inbox {
  isClosed = false;
  /** @type {HollowmereError | undefined} */ #error;
  /** @type {Queue<Arrival>} */ #unread = new Queue();
  /** @type {Map<string, Queue<Arrival>>} */ #lent = new Map();
  #bytes = new Tally();
  #credit = CREDIT;
  /** @type {Set<unknown>} */ #starved = new Set();
  /** @type {(() => void)[]} */ #sleepers = [];

  /** @param {Session} session the first */
  constructor(session) {
    this.session = session;
  }

  /**
   * Its `open` must be the next request, and gives the first credit.
   * @param {Session} session
   */
  begin(session) {
    this.session = session;
    this.#unread.takeAll();
    for (const arrivals of this.#lent.values()) arrivals.takeAll();
    this.#bytes = new Tally();
    this.#credit = CREDIT;
  }

  /** @param {HollowmereError | undefined} error */
  close(error) {
    this.isClosed = true;
    this.#error ??= error;
    this.wake();
  }

  /** Throws if an error has closed it. */
  staysOpen() {
    if (this.#error) throw this.#error;
    return !this.isClosed;
  }

  /** @returns {Promise<void>} */
  news() {
    return new Promise((resolve) => this.#sleepers.push(resolve));
  }

  wake() {
    if (this.#sleepers.length > 0) for (const sleeper of this.#sleepers.splice(0)) sleeper();
  }

  /** @param {Line} event @returns {Arrival} */
  receive(event) {
    const message = new Message(event, this.session);
    const size = message.data.length + BYTES_PER_MESSAGE;
    this.#credit -= size;
    return { message, session: this.session, size, sentAt: performance.now() - (event.age ?? 0) };
  }

  /** @param {Arrival} arrival */
  add(arrival) {
    const { sender, streamId, seq } = arrival.message;
    const left = MAX_UNREAD_BYTES - this.#bytes.total;
    if (!this.session.isMailbox && left < 0 && this.#bytes.of(sender) >= (left + RESERVE_BYTES) / 16) {
      return this.session.drop(streamId, seq);
    }
    this.#bytes.add(sender, arrival.size);
    this.#unread.add(arrival);
    this.wake();
  }

  take() {
    for (let arrival; (arrival = this.#nextNotLent()); ) if (this.#release(arrival)) return arrival.message;
    return undefined;
  }

  /** @param {string} streamId */
  lend(streamId) {
    if (this.#lent.has(streamId)) return false;
    this.#lent.set(streamId, new Queue());
    return true;
  }

  /** Lends the stream of the next message, which is also the first that `takeLent` gives. */
  lendNext() {
    const arrival = this.#nextNotLent();
    if (!arrival) return undefined;
    this.lend(arrival.message.streamId);
    this.#lent.get(arrival.message.streamId)?.add(arrival);
    return arrival.message;
  }

  /** @param {string} streamId */
  hasLent(streamId) {
    return Boolean(this.#lent.get(streamId)?.length);
  }

  /** @param {string} streamId */
  takeLent(streamId) {
    for (let arrival; (arrival = this.#lent.get(streamId)?.take()); ) if (this.#release(arrival)) return arrival;
    return undefined;
  }

  /** @param {string} streamId */
  giveBack(streamId) {
    this.#unread.putBack(this.#lent.get(streamId)?.takeAll() ?? []);
    this.#lent.delete(streamId);
    this.wake();
  }

  /**
   * What a reader waits for may be behind mail that nobody can take yet, so a mailbox is read further ahead.
   * @param {unknown} reader @param {boolean} isStarved
   */
  setStarved(reader, isStarved) {
    if (!isStarved) return void this.#starved.delete(reader);
    this.#starved.add(reader);
    this.giveCredit();
  }

  giveCredit() {
    const room = (this.#starved.size > 0 ? MAX_UNREAD_BYTES : CREDIT) - this.#bytes.total;
    const more = Math.min(room, CREDIT) - this.#credit;
    if (!this.session.isMailbox || more < CREDIT / 4) return;
    this.#credit += more;
    this.session.connection.write({ op: "credit", bytes: more });
  }

  #nextNotLent() {
    for (let arrival; (arrival = this.#unread.take()); ) {
      const lent = this.#lent.get(arrival.message.streamId);
      if (!lent) return arrival;
      lent.add(arrival);
    }
    return undefined;
  }

  /** @param {Arrival} arrival */
  #release({ message, size }) {
    this.#bytes.add(message.sender, -size);
    this.giveCredit();
    return this.session.admits(message);
  }
}
