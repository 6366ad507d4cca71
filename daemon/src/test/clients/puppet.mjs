// A program whose every call runs in the background, for the tests of handlers and requests. puppet.py is the same.
// Its arguments are the router's folder, its name or "-", and "live", "file", "existing" or a token. Each line of input is a command.

import { createInterface } from "node:readline";
import { open } from "hollowmere";

/** @import { Message, Receipt } from "hollowmere" */

const [data, name, keeping] = process.argv.slice(2);
const hosts = ["live", "file", "existing"].includes(keeping) ? undefined : keeping;
const me = await open(data, name === "-" ? undefined : name, { hosts, mailbox: keeping === "existing", oneCopy: keeping === "file" });

const title = (/** @type {Message} */ message) => message.text.trim() + (message.again ? " again" : "");
let release = () => {};
const released = new Promise((resolve) => (release = () => resolve(undefined)));
/** @type {((value: unknown) => void)[]} */
const held = [];
/** @type {Message[]} */
const kept = [];
/** @type {Message} */
let lastAnswer;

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
    case "consult":
      return me.request(message.sender, "details", { timeout: Infinity }).then(({ text }) => text);
    case "nap":
    case "hold":
      return pause(message);
    case "raise":
      if (!message.again) throw new Error("asked to");
      break;
    case "abort":
      if (!message.again) return Promise.reject(Object.create(null));
      break;
    case "note":
      return undefined;
    case "big":
      return new Uint8Array(1_000_000);
  }
  return message.text.toUpperCase();
}

/** @param {Message} message */
async function pause({ text }) {
  await new Promise((resume) => (text.startsWith("nap") ? setTimeout(resume, 1000) : held.push(resume)));
  console.log("finished", text);
  return text.toUpperCase();
}

/** @type {Record<string, (...words: string[]) => unknown>} */
const commands = {
  send: (to, text, size = "0") => report(text, me.send(to, text.padEnd(Number(size)))),
  keyed: (to, text) => report(text, me.send(to, text, { key: text })),
  request: (to, text, seconds, key) =>
    me.request(to, text, { key, timeout: Number(seconds) * 1000 }).then(
      (answer) => console.log(`got ${title((lastAnswer = answer))}\n${text} answered`),
      ({ code }) => console.log(text, "failed", code),
    ),
  follow: (text) => report(text, lastAnswer.reply(text)),
  pester(to) {
    me.request(to, "question", { timeout: 0 }).catch(() => {});
    setImmediate(commands.pester, to);
  },
  async read(count = "1000000") {
    let left = Number(count);
    for await (const message of me) {
      console.log("got", title(message));
      commands.finish(); // Its ack may cover those.
      message.ack();
      if (--left === 0) break;
    }
  },
  // Takes a message, and acknowledges it only at `finish`.
  async keep() {
    const { value: message } = await me[Symbol.asyncIterator]().next();
    if (!message) return;
    kept.push(message);
    console.log("kept", title(message));
  },
  finish() {
    for (const message of kept.splice(0)) {
      console.log("finished", message.text);
      message.ack();
    }
  },
  serve: () => me.onRequest(handle),
  release: () => release(),
  step: () => held.splice(0).forEach((resume) => resume(undefined)),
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
  // Asks for the status until it is ready, or the router has gone. Each reply is read behind all that the router wrote before it.
  async settle() {
    while (!(await me.call("status").catch(() => ({ ready: true }))).ready);
  },
  address: () => console.log(me.address),
};

console.log(me.address);
for await (const line of createInterface({ input: process.stdin })) {
  for (const [command, ...words] of line.split(";").map((each) => each.trim().split(" "))) commands[command](...words);
}
await me.close();
