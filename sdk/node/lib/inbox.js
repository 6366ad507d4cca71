import { Heap } from "./heap.js";
import { labelOf, questionOf } from "./labels.js";
import { BYTES_PER_MESSAGE } from "./letter.js";
import { Message } from "./message.js";
import { Queue } from "./queue.js";
import { Tally } from "./tally.js";

/** @import { Line } from "./connection.js" */
/** @import { HollowmereError } from "./errors.js" */
/** @import { Turn } from "./heap.js" */
/** @import { Session } from "./session.js" */

/**
 * A message, with what only the library needs of it. `number` counts arrivals, and `sentAt` is by `performance.now`.
 * `series` is the same for the streams of a mailbox that continue each other: a peer's sends, or its answers to one stream.
 * @typedef {{message: Message, session: Session, number: number, size: number, sentAt: number, series?: string}} Arrival
 */

export const CREDIT = 4 << 20;
// Beyond this a live message is dropped, and its sender is told of a failure. A mailbox's waits at the router.
const MAX_UNREAD_BYTES = 64 << 20;
// Beside that, for live senders who have little unread.
const RESERVE_BYTES = 16 << 20;

/**
 * The messages that the program has not taken. It passes none whose time is up, or whose connection has ended.
 *
 * An ack covers all earlier messages of its stream. So every message passes through its stream's queue, which only
 * `#takeFirst` empties. While the library has one in hand, for a handler or for a request, its stream is *lent*, and
 * nobody else is given the later ones.
 */
export class Inbox {
  isClosed = false;
  /** @type {HollowmereError | undefined} */ #error;
  /** @type {Map<string, Queue<Arrival>>} None is empty. */ #streams = new Map();
  /** @type {Set<string>} */ #lent = new Set();
  /** The others, by their first message. It has stale entries. */ #firsts = new Heap();
  /** @type {Map<string, Set<string>>} Those that answer each keyed question, the oldest first. */ #answering = new Map();
  #arrivals = 0;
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
    this.#streams.clear();
    this.#firsts.takeAll();
    this.#answering.clear();
    this.#bytes = new Tally();
    this.#credit = CREDIT;
    this.wake();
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
    const sentAt = performance.now() - (event.age ?? 0);
    const isContinued = this.session.isMailbox && (event.in_series || message.answers !== undefined);
    const series = isContinued ? `${message.sender} ${JSON.stringify(message.answers)}` : undefined;
    return { message, session: this.session, number: ++this.#arrivals, size, sentAt, series };
  }

  /** @param {Arrival} arrival @param {boolean} isAwaited */
  add(arrival, isAwaited) {
    const { sender, streamId, seq } = arrival.message;
    const left = MAX_UNREAD_BYTES - this.#bytes.total;
    const hasRoom = left >= 0 || this.#bytes.of(sender) < (left + RESERVE_BYTES) / 16;
    if (!hasRoom && !isAwaited && !this.session.isMailbox) return this.session.drop(streamId, seq);
    this.#bytes.add(sender, arrival.size);
    const queue = this.#streams.get(streamId) ?? new Queue();
    queue.add(arrival);
    if (queue.length > 1) return;
    this.#streams.set(streamId, queue);
    const question = questionOf(labelOf(arrival.message));
    if (question) this.#answering.set(question, (this.#answering.get(question) ?? new Set()).add(streamId));
    this.#offer(streamId);
  }

  /** For the program, which acknowledges it itself. */
  take() {
    for (let streamId; (streamId = this.#nextStream()) !== undefined; ) {
      const arrival = this.#takeFirst(streamId);
      this.#offer(streamId);
      if (!arrival) continue;
      this.session.hold(arrival.message);
      return arrival.message;
    }
    return undefined;
  }

  /** Lends the stream of the next message, which is also the first that `takeLent` gives. */
  lendNext() {
    const streamId = this.#nextStream();
    if (streamId === undefined) return undefined;
    this.#lent.add(streamId);
    return this.#streams.get(streamId)?.peek();
  }

  /**
   * Takes the stream's first message, and lends the stream, unless it is lent already.
   * @param {string} streamId
   */
  lendFirst(streamId) {
    const arrival = this.#lent.has(streamId) ? undefined : this.#takeFirst(streamId);
    if (arrival) this.#lent.add(streamId);
    return arrival;
  }

  /** @param {string} question */
  streamsAnswering(question) {
    return [...(this.#answering.get(question) ?? [])];
  }

  /**
   * The place of the stream's first unread message in the order of arrival. Infinite if it has none.
   * @param {string} streamId
   */
  firstNumber(streamId) {
    return this.#streams.get(streamId)?.peek()?.number ?? Infinity;
  }

  /** @param {string} streamId */
  takeLent(streamId) {
    return this.#takeFirst(streamId);
  }

  /** @param {string} streamId */
  giveBack(streamId) {
    this.#lent.delete(streamId);
    this.#offer(streamId);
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

  /** @param {string} streamId */
  #offer(streamId) {
    if (this.#lent.has(streamId) || !this.#streams.has(streamId)) return;
    this.#firsts.add({ number: this.firstNumber(streamId), streamId });
    if (this.#firsts.length > 2 * this.#streams.size) {
      for (const turn of this.#firsts.takeAll()) if (this.#isCurrent(turn)) this.#firsts.add(turn);
    }
    this.wake();
  }

  /** @param {Turn} turn */
  #isCurrent({ number, streamId }) {
    return !this.#lent.has(streamId) && this.firstNumber(streamId) === number;
  }

  #nextStream() {
    for (let turn; (turn = this.#firsts.take()); ) if (this.#isCurrent(turn)) return turn.streamId;
    return undefined;
  }

  /** @param {string} streamId */
  #takeFirst(streamId) {
    const queue = this.#streams.get(streamId);
    for (let arrival; (arrival = queue?.take()); ) {
      if (queue?.length === 0) this.#forgetStreamOf(arrival.message);
      this.#bytes.add(arrival.message.sender, -arrival.size);
      this.giveCredit();
      if (this.session.admits(arrival.message)) return arrival;
    }
    return undefined;
  }

  /** @param {Message} last */
  #forgetStreamOf(last) {
    this.#streams.delete(last.streamId);
    const question = questionOf(labelOf(last));
    if (!question) return;
    const streams = this.#answering.get(question);
    if (streams?.delete(last.streamId) && streams.size === 0) this.#answering.delete(question);
  }
}
