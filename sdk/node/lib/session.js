import { DISCONNECTED } from "./connection.js";
import { Failed, HollowmereError, warn } from "./errors.js";
import { Letter } from "./letter.js";

/** @import { Connection, Line } from "./connection.js" */
/** @import { Message } from "./message.js" */
/** @import { Outbox } from "./outbox.js" */

// By then the sender of a dropped message has given up on its stream.
const STREAM_ENDS_MILLIS = 120_000;
const ACK_AGAIN_MILLIS = 5_000;
const PASSING_ACK_ERRORS = ["no_capacity", "mailbox_unavailable", "storage"];

/**
 * The messages of one stream that the program has taken, and has not acknowledged. `finished` is the last behind them
 * that the library would acknowledge.
 * @typedef {{first: number, last: number, until: number, finished: number}} Held
 */

/**
 * Acknowledges and answers the messages of one connection.
 *
 * No ack passes a message that was dropped, and none of the library's own passes one that the program holds.
 */
export class Session {
  #outbox;
  /** @type {Map<string, {from: number, until: number}>} */ #dropped = new Map();
  /** @type {Map<string, Held>} */ #held = new Map();
  /** @type {Map<string, number>} */ #unacked = new Map();
  /** @type {Map<string, {seq: number, counted: Promise<unknown>, write: () => void}>} The program's, of this turn. */
  #liveAcks = new Map();
  /** @type {Map<string, number>} */ #refusedAcks = new Map();

  /** @param {Connection} connection @param {Outbox} outbox @param {boolean} isMailbox */
  constructor(connection, outbox, isMailbox) {
    this.connection = connection;
    this.isMailbox = isMailbox;
    this.#outbox = outbox;
  }

  /** @param {Message} message */
  admits({ streamId, seq, deadline }) {
    if (deadline <= Date.now()) this.drop(streamId, seq);
    return !this.#isDropped(streamId, seq) && !this.connection.hasEnded;
  }

  /**
   * The rest of the stream goes with that message, since an ack covers all earlier ones.
   * @param {string} streamId @param {number} seq
   */
  drop(streamId, seq) {
    const now = performance.now();
    for (const [stream, { until }] of this.#dropped) {
      if (until >= now) break;
      this.#dropped.delete(stream);
    }
    if (this.#isDropped(streamId, seq)) return;
    this.#dropped.set(streamId, { from: seq, until: this.isMailbox ? Infinity : now + STREAM_ENDS_MILLIS });
  }

  /** @param {Message} message */
  hold({ streamId, seq }) {
    const now = performance.now();
    for (const [stream, { first, until }] of this.#held) {
      if (until >= now) break;
      this.#held.delete(stream);
      this.drop(stream, first);
    }
    const { first, finished } = this.#held.get(streamId) ?? { first: seq, finished: -1 };
    this.#held.delete(streamId);
    this.#held.set(streamId, { first, last: seq, until: this.isMailbox ? Infinity : now + STREAM_ENDS_MILLIS, finished });
  }

  /**
   * A live stream's acks of one turn of the loop are joined. A mailbox frees room sooner if each has its own.
   * @param {Message} message @returns {Promise<unknown>}
   */
  ack({ streamId, seq }) {
    if (this.#isDropped(streamId, seq)) {
      return Promise.reject(new HollowmereError("timeout", "A message of that stream came too late."));
    }
    this.#release(streamId, seq);
    if (this.isMailbox) return this.connection.call({ op: "ack", stream: streamId, seq });
    const joined = this.#liveAcks.get(streamId) ?? this.#newLiveAck(streamId);
    joined.seq = Math.max(joined.seq, seq);
    return joined.counted;
  }

  /**
   * For a message that nobody waits on. One ack then covers all of its stream from this turn of the loop.
   * @param {string} streamId @param {number} seq
   */
  ackSoon(streamId, seq) {
    if (this.#isDropped(streamId, seq)) return;
    const held = this.#held.get(streamId);
    if (held && seq >= held.first) {
      held.finished = Math.max(held.finished, seq);
      return;
    }
    if (this.#unacked.size === 0) process.nextTick(() => this.writeAcks());
    this.#unacked.set(streamId, Math.max(seq, this.#unacked.get(streamId) ?? seq));
  }

  writeAcks() {
    for (const { write } of this.#liveAcks.values()) write();
    this.#liveAcks.clear();
    for (const [stream, seq] of this.#unacked) {
      this.connection.write({ op: "ack", stream, seq }, (reply) => this.#onAck(stream, seq, reply));
    }
    this.#unacked.clear();
  }

  /**
   * @param {string} stream @param {string} peer @param {Uint8Array | string} data
   * @param {{isResponse: boolean, anew: boolean}} how
   */
  reply(stream, peer, data, how) {
    const letter = new Letter(data, {});
    if (this.connection.hasEnded) {
      letter.fail(new Failed("disconnected", "not_delivered", "Its stream ended with the connection."));
    } else {
      this.#outbox.reply(stream, peer, letter, { isStored: this.isMailbox, ...how });
    }
    return letter.receipt;
  }

  /** @param {string} stream */
  #newLiveAck(stream) {
    if (this.#liveAcks.size === 0) process.nextTick(() => this.writeAcks());
    let write = () => {};
    /** @type {Promise<unknown>} */
    const counted = new Promise((resolve) => {
      write = () => resolve(this.connection.call({ op: "ack", stream, seq: joined.seq }));
    });
    const joined = { seq: -1, counted, write };
    this.#liveAcks.set(stream, joined);
    return joined;
  }

  /** @param {string} streamId @param {number} seq which the program has acknowledged */
  #release(streamId, seq) {
    const held = this.#held.get(streamId);
    if (held && seq < held.last) {
      held.first = Math.max(held.first, seq + 1);
    } else if (held) {
      this.#held.delete(streamId);
      if (held.finished > seq) this.ackSoon(streamId, held.finished);
    }
  }

  /** @param {string} streamId @param {number} seq @param {Line} reply */
  #onAck(streamId, seq, reply) {
    if (reply.ok || reply === DISCONNECTED) return;
    if (!PASSING_ACK_ERRORS.includes(reply.error)) return warn(`An ack failed: ${reply.hint}`);
    if (this.#refusedAcks.size === 0) {
      warn(`An ack failed, and is tried again: ${reply.hint}`);
      setTimeout(() => this.#ackAgain(), ACK_AGAIN_MILLIS).unref();
    }
    this.#refusedAcks.set(streamId, Math.max(seq, this.#refusedAcks.get(streamId) ?? seq));
  }

  #ackAgain() {
    for (const [streamId, seq] of this.#refusedAcks) this.ackSoon(streamId, seq);
    this.#refusedAcks.clear();
  }

  /** @param {string} streamId @param {number} seq */
  #isDropped(streamId, seq) {
    return seq >= (this.#dropped.get(streamId)?.from ?? Infinity);
  }
}
