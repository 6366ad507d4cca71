import { setTimeout as sleep } from "node:timers/promises";
import { Failed, warn } from "./errors.js";

/** @import { Inbox } from "./inbox.js" */
/** @import { Message } from "./message.js" */

/** @typedef {Uint8Array | string | null | undefined | void} Answer */
/** @typedef {(message: Message) => Answer | Promise<Answer>} Handler */

const MAX_IN_HAND = 256;
const PAUSES_MILLIS = [0, 0, 5_000, 30_000]; // Before each try of an answer to stored mail.

/** Runs a handler for each message of one connection: those of one stream in turn, and streams side by side. */
export class Responder {
  /** @type {Map<string, Message[]>} */ #turns = new Map();
  #inHand = 0;
  #onRoom = () => {};
  #handler;

  /** @param {Handler} handler @param {Inbox} inbox */
  constructor(handler, inbox) {
    this.#handler = handler;
    this.inbox = inbox;
  }

  /**
   * Returns a promise if the next message must wait for room.
   * @param {Message} message @returns {Promise<void> | undefined}
   */
  add(message) {
    this.#inHand++;
    const waiting = this.#turns.get(message.streamId);
    if (waiting) waiting.push(message);
    else void this.#serve(message.streamId, [message]);
    return this.#inHand < MAX_IN_HAND ? undefined : new Promise((resolve) => (this.#onRoom = resolve));
  }

  /** @param {string} stream @param {Message[]} waiting */
  async #serve(stream, waiting) {
    this.#turns.set(stream, waiting);
    for (let message; (message = waiting.shift()); ) {
      try {
        if (this.inbox.admits(message)) await this.#answer(message);
      } catch (error) {
        const cause = error instanceof Error ? error.stack : error;
        warn(`A message was not answered, so it and the rest of its stream are not acknowledged: ${cause}`);
        this.inbox.drop(message);
      }
      this.#inHand--;
      this.#onRoom();
    }
    this.#turns.delete(stream);
  }

  /** @param {Message} message */
  async #answer(message) {
    const answer = await this.#handler(message);
    if (answer !== undefined && answer !== null) {
      if (message.deadline === Infinity) await this.#insist(message, answer);
      else message.reply(answer).catch((error) => warn(`An answer failed: ${error.message}`));
    }
    acknowledge(message);
  }

  /**
   * A stored question is kept until its answer has a receipt, or its asker cannot be found.
   * @param {Message} question @param {Uint8Array | string} answer
   */
  async #insist(question, answer) {
    for (const [tries, pause] of PAUSES_MILLIS.entries()) {
      if (pause > 0) await sleep(pause, undefined, { ref: false });
      try {
        return void (await this.inbox.reply(question, answer, tries > 0));
      } catch (error) {
        if (!(error instanceof Failed)) throw error;
        if (error.code === "not_found") return warn(`An answer failed: ${error.message}`);
        if (tries === PAUSES_MILLIS.length - 1 || ["disconnected", "too_large"].includes(error.code)) throw error;
      }
    }
  }
}

/** @param {Message} message */
export function acknowledge(message) {
  message.ack().catch((error) => error.code === "disconnected" || warn(`An ack failed: ${error.message}`));
}
