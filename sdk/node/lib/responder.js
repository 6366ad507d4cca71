import { setImmediate as nextTurn } from "node:timers/promises";
import { inspect } from "node:util";
import { warn } from "./errors.js";
import { Heap } from "./heap.js";

/** @import { Answer, Answers } from "./answers.js" */
/** @import { Arrival, Inbox } from "./inbox.js" */
/** @import { Message } from "./message.js" */

/** @typedef {(message: Message) => Answer | Promise<Answer>} Handler */

const MAX_IN_HAND = 256;
// How long handlers may keep the event loop.
const SLICE_MILLIS = 10;

/**
 * Runs a handler for each message: those of one stream in turn, and streams side by side. Senders take turns.
 *
 * A mailbox may hold one sender's messages on several streams, of which each continues the last. So there, one
 * sender's begin in the order of their arrival. A live sender's next stream begins only when the last is settled.
 */
export class Responder {
  #inbox;
  #answers;
  /** @type {Map<string, Heap>} Each sender's lent streams that have no handler. */ #turns = new Map();
  /** @type {Map<string, Set<string>>} And those that have one. */ #busy = new Map();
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
    for (let first; (first = this.#inbox.lendNext()); ) this.#queue(first);
    for (let streamId; this.#inHand < MAX_IN_HAND && (streamId = this.#nextTurn()) !== undefined; ) {
      const arrival = this.#inbox.takeLent(streamId);
      if (arrival) void this.#handle(handler, arrival);
      else this.#inbox.giveBack(streamId);
      if (performance.now() > until) return true;
    }
    return false;
  }

  /** A new connection shows its messages anew. */
  #giveBackTurns() {
    this.#session = this.#inbox.session;
    for (const streams of this.#turns.values()) for (const { streamId } of streams.takeAll()) this.#inbox.giveBack(streamId);
    this.#turns.clear();
  }

  /** @param {Message} message */
  #queue({ sender, streamId }) {
    const streams = this.#turns.get(sender) ?? new Heap();
    streams.add({ number: this.#inbox.firstNumber(streamId), streamId });
    this.#turns.set(sender, streams);
  }

  #nextTurn() {
    if (!this.#answers.hasRoom()) return undefined;
    for (const [sender, streams] of this.#turns) {
      if (!this.#mayBegin(sender, streams)) continue;
      this.#turns.delete(sender);
      if (streams.length > 1) this.#turns.set(sender, streams);
      return streams.take()?.streamId;
    }
    return undefined;
  }

  /** @param {string} sender @param {Heap} streams */
  #mayBegin(sender, streams) {
    if (!this.#answers.hasRoomFor(sender)) return false;
    if (!this.#session.isMailbox) return true;
    const next = streams.peek()?.number ?? Infinity;
    for (const streamId of this.#busy.get(sender) ?? []) if (this.#inbox.firstNumber(streamId) < next) return false;
    return true;
  }

  /**
   * A handler that does not wait has its answer counted before the next one begins.
   * @param {Handler} handler @param {Arrival} arrival
   */
  async #handle(handler, arrival) {
    const { message, session } = arrival;
    const busy = this.#busy.get(message.sender) ?? new Set();
    this.#busy.set(message.sender, busy.add(message.streamId));
    this.#inHand++;
    try {
      const result = handler(message);
      this.#answers.give(arrival, isThenable(result) ? await result : result);
    } catch (error) {
      warn(`A message was not answered, so it and the rest of its stream are not acknowledged: ${inspect(error)}`);
      session.drop(message.streamId, message.seq);
    }
    this.#inHand--;
    busy.delete(message.streamId);
    if (busy.size === 0) this.#busy.delete(message.sender);
    if (this.#inbox.firstNumber(message.streamId) < Infinity) this.#queue(message);
    else this.#inbox.giveBack(message.streamId);
    this.#inbox.wake();
  }
}

/** @param {any} result @returns {result is Promise<Answer>} */
function isThenable(result) {
  return typeof result?.then === "function";
}
