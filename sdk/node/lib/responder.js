import { setImmediate as nextTurn } from "node:timers/promises";
import { inspect } from "node:util";
import { warn } from "./errors.js";
import { Heap } from "./heap.js";

/** @import { Answer, Answers } from "./answers.js" */
/** @import { Arrival, Inbox } from "./inbox.js" */
/** @import { Turn } from "./heap.js" */
/** @import { Message } from "./message.js" */

/** @typedef {(message: Message) => Answer | Promise<Answer>} Handler */

const MAX_IN_HAND = 256;
// How long handlers may keep the event loop.
const SLICE_MILLIS = 10;

/**
 * Runs a handler for each message: those of one stream in turn, and streams side by side. Senders take turns.
 *
 * One sender's streams are taken by the arrival of their first message. Those of one series are served as one.
 */
export class Responder {
  #inbox;
  #answers;
  /** @type {Map<string, Heap>} Each sender's lent streams that wait for a handler. */ #turns = new Map();
  /** @type {Map<string | undefined, Heap>} For each series of which one stream is among those or has a handler, its others. */
  #behind = new Map();
  #session;
  #inHand = 0;

  /** @param {Inbox} inbox @param {Answers} answers */
  constructor(inbox, answers) {
    this.#inbox = inbox;
    this.#answers = answers;
    this.#session = inbox.session;
  }

  /** @param {Handler} handler */
  async run(handler) {
    while (true) {
      await nextTurn(); // By then a message that another reader has taken is in its hands.
      if (!this.#inbox.staysOpen()) return;
      const hasMore = this.#beginSome(handler);
      this.#inbox.setStarved(this, !hasMore && this.#inHand < MAX_IN_HAND);
      if (!hasMore && !this.#inbox.isClosed) await this.#inbox.news();
    }
  }

  /**
   * True if its time ran out first.
   * @param {Handler} handler
   */
  #beginSome(handler) {
    const until = performance.now() + SLICE_MILLIS;
    if (this.#session !== this.#inbox.session) this.#giveBackTurns();
    for (let turn; this.#inHand < MAX_IN_HAND && (turn = this.#nextTurn()); ) {
      const arrival = this.#inbox.takeLent(turn.streamId);
      if (arrival) void this.#handle(handler, arrival, turn.series);
      else this.#giveBack(turn);
      if (performance.now() > until) return true;
    }
    return false;
  }

  /** A new connection shows its messages anew. */
  #giveBackTurns() {
    this.#session = this.#inbox.session;
    for (const streams of this.#turns.values()) for (const turn of streams.takeAll()) this.#giveBack(turn);
    this.#turns.clear();
    for (const waiting of this.#behind.values()) for (const { streamId } of waiting.takeAll()) this.#inbox.giveBack(streamId);
  }

  /**
   * With the rest of its series.
   * @param {Turn} turn
   */
  #giveBack(turn) {
    for (const { streamId } of [turn, ...(this.#behind.get(turn.series)?.takeAll() ?? [])]) this.#inbox.giveBack(streamId);
    this.#behind.delete(turn.series);
  }

  /** @param {Arrival} first */
  #queue({ message: { sender, streamId }, number, series }) {
    const waiting = this.#behind.get(series);
    if (waiting) return waiting.add({ number, streamId, series });
    if (series) this.#behind.set(series, new Heap());
    this.#addTurn(sender, { number, streamId, series });
  }

  /** @param {string} sender @param {Turn} turn */
  #addTurn(sender, turn) {
    const streams = this.#turns.get(sender) ?? new Heap();
    streams.add(turn);
    this.#turns.set(sender, streams);
  }

  #queueArrivals() {
    for (let first; (first = this.#inbox.lendNext()); ) this.#queue(first);
  }

  #nextTurn() {
    this.#queueArrivals(); // Also what has just been given back.
    if (!this.#answers.hasRoom()) return undefined;
    for (const [sender, streams] of this.#turns) {
      if (!this.#answers.hasRoomFor(sender)) continue;
      this.#turns.delete(sender);
      if (streams.length > 1) this.#turns.set(sender, streams);
      return streams.take();
    }
    return undefined;
  }

  /**
   * A handler that does not wait has its answer counted before the next one begins.
   * @param {Handler} handler @param {Arrival} arrival @param {string | undefined} series
   */
  async #handle(handler, arrival, series) {
    const { message, session } = arrival;
    this.#inHand++;
    try {
      const result = handler(message);
      this.#answers.give(arrival, isThenable(result) ? await result : result);
    } catch (error) {
      warn(`A message was not answered, so it and the rest of its stream are not acknowledged: ${inspect(error)}`);
      session.drop(message.streamId, message.seq);
    }
    this.#inHand--;
    this.#passOn(message, series);
    this.#inbox.wake();
  }

  /**
   * To the next message of its stream, or of its series.
   * @param {Message} finished @param {string | undefined} series
   */
  #passOn({ sender, streamId }, series) {
    this.#queueArrivals(); // One of them may be the next.
    const waiting = this.#behind.get(series) ?? new Heap();
    const number = this.#inbox.firstNumber(streamId);
    if (number < Infinity) waiting.add({ number, streamId, series });
    else this.#inbox.giveBack(streamId);
    const next = waiting.take();
    if (next) this.#addTurn(sender, next);
    else this.#behind.delete(series);
  }
}

/** @param {any} result @returns {result is Promise<Answer>} */
function isThenable(result) {
  return typeof result?.then === "function";
}
