// A program whose every call runs in the background, for the tests of handlers and requests. puppet.py is the same.
// Its arguments are the router's folder, its name or "-", and "live", "file" or a token. Each line of input is a command.

import { createInterface } from "node:readline";
import { open } from "hollowmere";

/** @import { Message, Receipt } from "hollowmere" */

const [data, name, keeping] = process.argv.slice(2);
const hosts = keeping === "live" || keeping === "file" ? undefined : keeping;
const me = await open(data, name === "-" ? undefined : name, { hosts, oneCopy: keeping === "file" });

const title = (/** @type {Message} */ message) => message.text.trim() + (message.again ? " again" : "");
let release = () => {};
const released = new Promise((resolve) => (release = () => resolve(undefined)));

/** @param {string} text @param {Promise<Receipt>} receipt */
function report(text, receipt) {
  receipt.then(
    ({ kind }) => console.log(text, kind),
    ({ outcome, code }) => console.log(text, "failed", outcome, code),
  );
}

/**
 * The first word of a message says what to do.
 * @param {Message} message
 */
function handle(message) {
  console.log("handling", title(message));
  switch (message.text.split("-")[0]) {
    case "wait":
      return released.then(() => message.text.toUpperCase());
    case "raise":
      throw new Error("asked to");
    case "abort":
      return Promise.reject(Object.create(null));
    case "note":
      return undefined;
    case "big":
      return new Uint8Array(1_000_000);
    default:
      return message.text.toUpperCase();
  }
}

/** @type {Record<string, (...words: string[]) => unknown>} */
const commands = {
  send: (to, text, size = "0") => report(text, me.send(to, text.padEnd(Number(size)))),
  keyed: (to, text) => report(text, me.send(to, text, { key: text })),
  request: (to, text, seconds) =>
    me.request(to, text, { timeout: Number(seconds) * 1000 }).then(
      (answer) => console.log("got", title(answer)),
      ({ code }) => console.log(text, "failed", code),
    ),
  pester(to) {
    me.request(to, "question", { timeout: 0 }).catch(() => {});
    setImmediate(commands.pester, to);
  },
  async read() {
    for await (const message of me) {
      console.log("got", title(message));
      message.ack();
    }
  },
  serve: () => me.onRequest(handle),
  release: () => release(),
  async freeze(seconds) {
    await new Promise(setImmediate);
    console.log("frozen");
    Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, Number(seconds) * 1000);
  },
  // From now on the library's pauses take a thousandth of their time.
  hurry() {
    const { setTimeout } = globalThis;
    Object.assign(globalThis, { setTimeout: (/** @type {() => void} */ run, millis = 0) => setTimeout(run, millis / 1000) });
  },
  // Asks for the status until it is ready. Each reply is read behind all that the router wrote before it.
  async settle() {
    while (!(await me.call("status")).ready);
  },
  address: () => console.log(me.address),
};

console.log(me.address);
for await (const line of createInterface({ input: process.stdin })) {
  for (const [command, ...words] of line.split(";").map((each) => each.trim().split(" "))) commands[command](...words);
}
await me.close();
