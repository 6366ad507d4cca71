import { DISCONNECTED, fieldsOf } from "./connection.js";
import { Failed } from "./errors.js";
import { isOurs, newLabel } from "./labels.js";
import { Lane, SendQueue } from "./send-queue.js";
import { Series } from "./series.js";

/** @import { Connection, Line } from "./connection.js" */
/** @import { Letter } from "./letter.js" */

const RECONNECT_MILLIS = 60_000;
// Of our streams that only wait for a late answer, and of those that carry answers. A connection may have only so many.
const MAX_LINGERING = 1024;
// Of the peers whose last messages have an unknown fate.
const MAX_IN_DOUBT = 65_536;
// Refusals that leave a stream as it was.
const MISTAKES = ["bad_request", "bad_address", "too_large"];
const CUT_OFF = { event: "failed", outcome: "unknown", reason: "disconnected" };

/**
 * Takes each letter to its one outcome, in the order of its lane. While the router is away, new ones wait.
 *
 * It never sends again what may have arrived: only the program can judge whether a mailbox still knows the key.
 */
export class Outbox {
  /** @type {Connection | undefined} */ #connection;
  #closed = false;
  #queue = new SendQueue((lane) => this.#writeNext(lane));
  /** @type {Map<string, Lane>} */ #lanes = new Map();
  /** @type {Map<string, Lane>} Those whose stream has not ended. */ #byLabel = new Map();
  /** @type {Set<Lane>} */ #lingeringQuestions = new Set();
  /** @type {Set<Lane>} */ #lingeringAnswers = new Set();
  /** @type {Map<string, {lane: Lane, letters: Map<number, Letter>}>} By label and `seq`. */ #accepted = new Map();
  /** @type {Map<string, Series>} By peer, until a later message has its receipt. */ #inDoubt = new Map();
  /** @type {NodeJS.Timeout | undefined} */ #patience;

  /** @param {Letter} letter */
  send(letter) {
    const peer = peerOf(letter.fields.to);
    let lane = this.#lanes.get(`send ${peer}`);
    if (!lane) {
      lane = this.#newLane(`send ${peer}`, peer, newLabel());
      lane.series = this.#inDoubt.get(peer) ?? new Series();
      lane.series.beginStream();
    }
    this.#add(lane, letter);
  }

  /**
   * On a stream of its own, which `close` or `linger` must follow.
   * @param {string} label @param {Letter} letter
   */
  ask(label, letter) {
    this.#add(this.#newLane(`ask ${label}`, peerOf(letter.fields.to), label), letter);
  }

  /**
   * Once a stored stream has ended, or with `anew`, its answers take another. So does a live one of our own.
   * @param {string} stream @param {string} peer @param {Letter} letter
   * @param {{isStored: boolean, isResponse: boolean, anew: boolean}} how
   */
  reply(stream, peer, letter, { isStored, isResponse, anew }) {
    let lane = this.#lanes.get(`reply ${stream}`) ?? this.#byLabel.get(stream);
    if (!isStored && isOurs(stream) && (!lane || lane.isClosing)) {
      letter.fields.to = peer;
      return this.send(letter);
    }
    if (!lane) {
      lane = this.#newLane(`reply ${stream}`, peer, anew ? newLabel(isResponse) : stream);
      if (isStored) lane.answers = stream;
      lane.isResponse = isResponse;
    }
    if (lane.answers) lane.isClosing = false;
    this.#add(lane, letter);
  }

  /** @param {string} label */
  close(label) {
    const lane = this.#byLabel.get(label);
    if (!lane) return;
    lane.isClosing = true;
    this.#proceed(lane);
  }

  /** @param {string} label */
  linger(label) {
    const lane = this.#byLabel.get(label);
    if (!lane) return;
    this.#linger(lane);
    this.#proceed(lane);
  }

  /** @param {Connection} connection @param {number} window */
  onConnected(connection, window) {
    this.#connection = connection;
    this.#stopTimer();
    this.#queue.setWindow(window);
  }

  /** @param {boolean} forGood */
  onDisconnected(forGood) {
    this.#connection = undefined;
    this.#closed = forGood;
    this.#queue.setWindow(0);
    for (const { lane, letters } of this.#accepted.values()) letters.forEach((letter) => this.#settle(lane, letter, CUT_OFF));
    this.#accepted.clear();
    this.#giveUp(); // They must not pass an earlier message whose fate is unknown.
  }

  /** @param {Line} event */
  onOutcome(event) {
    const accepted = this.#accepted.get(event.stream);
    const letter = accepted?.letters.get(event.seq);
    if (!accepted || !letter) return;
    const { lane, letters } = accepted;
    letters.delete(event.seq);
    if (letters.size === 0) this.#accepted.delete(event.stream);
    if (lane.answers && event.event === "delivered" && ("until" in event || lane.label !== lane.answers)) {
      this.#linger(lane); // We opened its stream. One that the asker opened is the asker's to close.
    }
    this.#settle(lane, letter, event);
    lane.unsettled--;
    if (event.event === "failed") this.#endStream(lane, event.reason);
    this.#proceed(lane);
  }

  /** @param {Line} event */
  onClosed(event) {
    const lane = this.#byLabel.get(event.stream);
    if (!lane) return;
    this.#endStream(lane, event.reason);
    this.#proceed(lane);
  }

  /** @param {string} name @param {string} peer @param {string} label */
  #newLane(name, peer, label) {
    const lane = new Lane(name, peer, label);
    this.#lanes.set(name, lane);
    this.#byLabel.set(label, lane);
    return lane;
  }

  /** @param {Lane} lane @param {Letter} letter */
  #add(lane, letter) {
    lane.waiting.add(letter);
    this.#proceed(lane);
    if (this.#closed) this.#giveUp();
    else if (!this.#connection) this.#patience ??= setTimeout(() => this.#giveUp(), RECONNECT_MILLIS);
  }

  /** @param {Lane} lane */
  #linger(lane) {
    const lanes = this.#lingeringLike(lane);
    lanes.delete(lane);
    lanes.add(lane);
    if (lanes.size <= MAX_LINGERING) return;
    const [oldest] = lanes;
    lanes.delete(oldest);
    oldest.isClosing = true;
    this.#proceed(oldest);
  }

  /** @param {Lane} lane */
  #lingeringLike(lane) {
    return lane.answers ? this.#lingeringAnswers : this.#lingeringQuestions;
  }

  /** @param {Lane} lane */
  #proceed(lane) {
    if (lane.unsettled === 0) lane.waiting.putBack(lane.returned.splice(0));
    while (lane.waiting.peek()?.isDone) lane.waiting.take();
    if (lane.waiting.length === 0) return this.#forgetIfDone(lane);
    // Any sooner, the next stream could overtake the last.
    if (lane.hasEnded && lane.unsettled === 0) {
      lane.series?.beginStream();
      if (lane.answers || lane.series) lane.label = newLabel(lane.isResponse);
      this.#lingeringLike(lane).delete(lane);
      lane.hasEnded = lane.isOpen = false;
      this.#byLabel.set(lane.label, lane);
    }
    this.#queue.offer(lane);
  }

  /** @param {Lane} lane */
  #forgetIfDone(lane) {
    const hasStream = lane.isOpen && !lane.hasEnded;
    if (lane.unsettled > 0 || (hasStream && !lane.isClosing) || this.#lanes.get(lane.name) !== lane) return;
    this.#lanes.delete(lane.name);
    this.#lingeringLike(lane).delete(lane);
    if (!lane.hasEnded) this.#byLabel.delete(lane.label);
    if (hasStream) this.#connection?.write({ op: "close", stream: lane.label });
  }

  /** @param {Lane} lane */
  #writeNext(lane) {
    const letter = lane.waiting.take();
    if (!letter || letter.isDone || !this.#connection || this.#connection.hasEnded) {
      letter?.fail(notConnected());
      if (lane.waiting.length === 0) this.#forgetIfDone(lane);
      return;
    }
    const { to, key } = letter.fields;
    const { label: stream, series } = lane;
    const answers = lane.answers === stream ? undefined : lane.answers;
    const fields = fieldsOf(lane.isOpen ? { stream, key } : { stream, key, to, answers, series });
    lane.series?.onWritten();
    lane.unsettled++;
    this.#queue.onWritten(lane, letter);
    this.#connection.writeFields(`"op":"send",${fields},"data":"${letter.base64}"`, this.#onReply.bind(this, lane, letter));
  }

  /** @param {Lane} lane @param {Letter} letter @param {Line} reply */
  #onReply(lane, letter, reply) {
    this.#queue.onAnswered(lane, letter);
    if (reply.ok) {
      lane.isOpen = true;
      letter.base64 = "";
      if (!this.#accepted.has(lane.label)) this.#accepted.set(lane.label, { lane, letters: new Map() });
      this.#accepted.get(lane.label)?.letters.set(reply.seq, letter);
      return;
    }
    lane.unsettled--;
    if (reply.error === "stream_closed" && lane.isUntried && (lane.returned.length > 0 || !lane.hasEnded)) {
      lane.returned.push(letter);
      lane.hasEnded = true;
      this.#byLabel.delete(lane.label);
    } else if (reply === DISCONNECTED) {
      this.#settle(lane, letter, CUT_OFF);
    } else {
      letter.fail(new Failed(reply.error, "not_delivered", reply.hint));
    }
    if (!MISTAKES.includes(reply.error)) this.#endStream(lane, reply.error);
    this.#proceed(lane);
  }

  /** @param {Lane} lane @param {Letter} letter @param {Line} outcome */
  #settle({ series, peer }, letter, outcome) {
    letter.settle(outcome);
    if (series && outcome.event === "delivered") {
      series.onDelivered(outcome.seq);
      this.#inDoubt.delete(peer);
    } else if (series && outcome.outcome === "unknown" && this.#inDoubt.set(peer, series).size > MAX_IN_DOUBT) {
      const [oldest] = this.#inDoubt.keys();
      this.#inDoubt.delete(oldest);
    }
  }

  /**
   * What waited for it fails with it. What comes from now on waits for the lane's next stream.
   * @param {Lane} lane @param {string} reason
   */
  #endStream(lane, reason) {
    if (lane.hasEnded) return;
    lane.hasEnded = true;
    this.#byLabel.delete(lane.label);
    for (const letter of lane.waiting.takeAll()) {
      letter.fail(new Failed(reason, "not_delivered", "Its stream ended before its turn."));
    }
  }

  #giveUp() {
    this.#stopTimer();
    for (const lane of this.#lanes.values()) for (const letter of lane.waiting.takeAll()) letter.fail(notConnected());
    this.#lanes.clear();
    this.#byLabel.clear();
    this.#lingeringQuestions.clear();
    this.#lingeringAnswers.clear();
    this.#queue.clear();
  }

  #stopTimer() {
    clearTimeout(this.#patience);
    this.#patience = undefined;
  }
}

/**
 * White space and capitals do not make another address.
 * @param {string} to
 */
export function peerOf(to) {
  return to.replace(/\s/g, "").toLowerCase();
}

/** @param {string} peer */
export function isDrop(peer) {
  return peer.startsWith("hollowmere:drop:");
}

function notConnected() {
  return new Failed("disconnected", "not_delivered", "The router is not connected.");
}
