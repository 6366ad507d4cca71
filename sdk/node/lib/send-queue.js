import { Queue } from "./queue.js";
import { Tally } from "./tally.js";

/** @import { Letter } from "./letter.js" */
/** @import { Series } from "./series.js" */

/** Letters that must arrive in order. They take one stream after another, and never two at once. */
export class Lane {
  /** @type {string | undefined} The stored stream that it answers. */ answers;
  isResponse = false;
  /** @type {Series | undefined} Only for sends. */ series;
  /** @type {Letter[]} Refused by a stored stream that had ended before them. */ returned = [];
  /** @type {Queue<Letter>} */ waiting = new Queue();
  /** Letters that are written, and neither accepted nor refused. */ unanswered = 0;
  /** Letters that are written, and have no outcome. */ unsettled = 0;
  /** Its stream has accepted a letter. */ isOpen = false;
  /** Its stream takes no more. */ hasEnded = false;
  isClosing = false;
  isQueued = false;

  /** @param {string} name @param {string} peer @param {string} label of its present stream */
  constructor(name, peer, label) {
    this.name = name;
    this.peer = peer;
    this.label = label;
  }

  /** It has the label of the stored stream that it answers, which may have ended. */
  get isUntried() {
    return this.label === this.answers && !this.isOpen;
  }

  get isReady() {
    return this.waiting.length > 0 && !this.hasEnded;
  }
}

/**
 * Shares the router's window for unanswered sends among peers, by Choudhury and Hahne's dynamic thresholds.
 *
 * The router reads nothing behind a send that exceeds the window, not even the acks that a peer waits for.
 */
export class SendQueue {
  #writeNext;
  #window = 0; // Nothing is written while it is 0.
  #unanswered = new Tally();
  /** @type {Map<string, Queue<Lane>>} */ #turns = new Map();
  #isScheduled = false;

  /** @param {(lane: Lane) => void} writeNext */
  constructor(writeNext) {
    this.#writeNext = writeNext;
  }

  /** @param {number} size */
  setWindow(size) {
    this.#window = size;
    this.#schedule();
  }

  /**
   * The lane has letters waiting.
   * @param {Lane} lane
   */
  offer(lane) {
    if (lane.isQueued) return this.#schedule();
    while (lane.isReady && this.#hasRoomFor(lane)) this.#writeNext(lane);
    if (!lane.isReady) return;
    lane.isQueued = true;
    const lanes = this.#turns.get(lane.peer) ?? new Queue();
    lanes.add(lane);
    this.#turns.set(lane.peer, lanes);
  }

  /** @param {Lane} lane @param {Letter} letter */
  onWritten(lane, letter) {
    lane.unanswered++;
    this.#unanswered.add(lane.peer, letter.size);
  }

  /** @param {Lane} lane @param {Letter} letter */
  onAnswered(lane, letter) {
    lane.unanswered--;
    this.#unanswered.add(lane.peer, -letter.size);
    this.#schedule();
  }

  clear() {
    this.#turns.clear();
  }

  /** @param {Lane} lane */
  #hasRoomFor(lane) {
    if (this.#unanswered.total === 0) return this.#window > 0;
    // A stream that is stuck must leave room for the same peer's others, which the peer may be waiting for.
    const share = (this.#window - this.#unanswered.total) / (lane.unanswered > 0 ? 8 : 2);
    return this.#unanswered.of(lane.peer) + (lane.waiting.peek()?.size ?? 0) <= share;
  }

  #schedule() {
    if (this.#turns.size === 0 || this.#isScheduled) return;
    this.#isScheduled = true;
    process.nextTick(() => this.#writeInTurn());
  }

  #writeInTurn() {
    this.#isScheduled = false;
    for (const [peer, lanes] of [...this.#turns]) {
      if (!this.#writeFor(lanes) && lanes.length > 0) continue;
      this.#turns.delete(peer);
      if (lanes.length > 0) this.#turns.set(peer, lanes);
    }
  }

  /** @param {Queue<Lane>} lanes */
  #writeFor(lanes) {
    let hasWritten = false;
    for (let passed = 0, lane; passed < lanes.length && (lane = lanes.peek()); ) {
      if (!lane.isReady) {
        lane.isQueued = false;
      } else if (this.#hasRoomFor(lane)) {
        this.#writeNext(lane);
        [hasWritten, passed] = [true, 0];
      } else if (lane.unanswered > 0) {
        passed++;
      } else {
        break;
      }
      lanes.take();
      if (lane.isQueued) lanes.add(lane);
    }
    return hasWritten;
  }
}
