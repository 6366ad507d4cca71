// The program that ContractIT and LibrariesIT drive. peer.py and Peer.java do the same.

import { createHash } from "node:crypto";
import { createInterface } from "node:readline";
import { Failed, HollowmereError, open } from "hollowmere";

/** @import { Destination, Message } from "hollowmere" */

const content = (/** @type {string} */ size) => Buffer.alloc(Number(size), "abcdefg");
const describe = (/** @type {Uint8Array} */ data) => `${data.length} ${createHash("sha256").update(data).digest("hex")}`;

/** @type {Promise<string>[]} */
let posted = [];

/** @param {Message} message */
function shout(message) {
  if (message.data.length === 13) throw new Error("unlucky");
  return message.text.toUpperCase();
}

/** @param {Destination} me @param {string[]} command */
async function obey(me, [verb, ...words]) {
  const send = (/** @type {string} */ size) =>
    me.send(words[0], content(size)).then(
      (receipt) => receipt.kind,
      (/** @type {Failed} */ failed) => `failed ${failed.outcome} ${failed.code}`,
    );
  if (verb === "send") {
    for (const outcome of words.slice(1).map(send)) console.log(await outcome);
  } else if (verb === "post") {
    posted = Array.from({ length: Number(words[1]) }, () => send(words[2]));
    console.log("posted");
  } else if (verb === "await") {
    for (const outcome of posted) console.log(await outcome);
  } else if (verb === "ask") {
    console.log("answer", describe((await me.request(words[0], content(words[1]))).data));
  } else if (verb === "read") {
    let left = Number(words[0]);
    for await (const message of me) {
      await message.ack();
      console.log(`message ${message.seq} ${describe(message.data)}`);
      if (--left === 0) break;
    }
  } else if (verb === "serve") {
    await me.onRequest(shout);
  }
}

/** @param {unknown} error */
function report(error) {
  if (!(error instanceof HollowmereError)) throw error;
  console.log(error instanceof Failed ? `failed ${error.outcome}` : "error", error.code);
}

const [data, name, keeping] = process.argv.slice(2);
const options = {
  publish: keeping.startsWith("drop:") ? false : undefined,
  mailbox: keeping === "kept",
  hosts: ["live", "file", "kept"].includes(keeping) ? undefined : keeping.replace(/^drop:/, ""),
  oneCopy: keeping === "file",
};
try {
  const me = await open(data, name === "-" ? undefined : name, options);
  console.log(me.drop ?? me.address);
  for await (const line of createInterface({ input: process.stdin })) await obey(me, line.split(" ")).catch(report);
  await me.close();
} catch (error) {
  report(error);
}
