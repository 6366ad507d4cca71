import { once } from "node:events";
import { closeSync, openSync } from "node:fs";
import { Socket } from "node:net";
import { HollowmereError } from "./errors.js";

/** @typedef {Record<string, any>} Line */

/** What every request gets in place of its reply, once the connection has ended. */
export const DISCONNECTED = { ok: false, error: "disconnected", hint: "The connection to the router has ended." };

/** @param {Line} request */
export function fieldsOf(request) {
  return JSON.stringify(request).slice(1, -1);
}

/** One connection to the application socket. It always reads, so that no reply is stuck behind a message. */
export class Connection {
  hasEnded = false;
  #socket = new Socket();
  /** @type {Map<number, (reply: Line) => void>} */ #replies = new Map();
  #lastId = 0;
  #unfinished = "";
  #unwritten = "";
  #onEvent;

  /** @param {(event: Line) => void} onEvent */
  constructor(onEvent) {
    this.#onEvent = onEvent;
    this.#socket.setEncoding("utf8");
    this.#socket.on("data", (chunk) => this.#read(String(chunk)));
    this.#socket.on("error", () => {}); // It is followed by "close".
    this.#socket.on("close", () => this.#end());
    /** @type {Promise<void>} */
    this.ended = new Promise((resolve) => this.#socket.on("close", () => resolve()));
  }

  /** @param {string} data */
  async connect(data) {
    try {
      const folder = openSync(data, "r"); // A socket's own path may have only about a hundred bytes.
      try {
        await Promise.race([once(this.#socket.connect(`/proc/self/fd/${folder}/api.sock`), "connect"), this.ended]);
      } finally {
        closeSync(folder);
      }
    } catch (error) {
      const cause = /** @type {NodeJS.ErrnoException} */ (error).code;
      const hint = `No router answers in ${data} (${cause}). Start one with \`hollowmere router --data\`.`;
      throw new HollowmereError("disconnected", hint);
    }
  }

  /** @param {Line} request @param {(reply: Line) => void} [onReply] */
  write(request, onReply) {
    this.writeFields(fieldsOf(request), onReply);
  }

  /** @param {string} fields which are JSON already, without their braces @param {(reply: Line) => void} [onReply] */
  writeFields(fields, onReply) {
    if (this.hasEnded) return onReply?.(DISCONNECTED);
    this.#lastId++;
    if (onReply) this.#replies.set(this.#lastId, onReply);
    if (!this.#unwritten) process.nextTick(() => this.#flush());
    this.#unwritten += `{"id":${this.#lastId},${fields}}\n`;
  }

  /** @param {Line} request @returns {Promise<Line>} */
  call(request) {
    return new Promise((resolve, reject) => {
      this.write(request, (reply) => (reply.ok ? resolve(reply) : reject(new HollowmereError(reply.error, reply.hint))));
    });
  }

  /** What has been written is still sent, as far as the router takes it at once. */
  close() {
    this.#flush();
    this.#socket.destroy();
    this.#end();
  }

  #end() {
    this.hasEnded = true;
    const unanswered = [...this.#replies.values()];
    this.#replies.clear();
    for (const onReply of unanswered) onReply(DISCONNECTED);
  }

  /** @param {string} chunk */
  #read(chunk) {
    const end = chunk.lastIndexOf("\n");
    if (end < 0) return void (this.#unfinished += chunk);
    const lines = this.#unfinished + chunk.slice(0, end).replaceAll("\n", ","); // One call of the parser for all is quicker.
    this.#unfinished = chunk.slice(end + 1);
    for (const line of JSON.parse(`[${lines}]`)) {
      if (this.hasEnded) return;
      if ("event" in line) {
        this.#onEvent(line);
      } else {
        const onReply = this.#replies.get(line.id);
        this.#replies.delete(line.id);
        onReply?.(line);
      }
    }
  }

  #flush() {
    if (this.#unwritten && this.#socket.writable) this.#socket.write(this.#unwritten);
    this.#unwritten = "";
  }
}
