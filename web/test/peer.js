// node test/peer.js DATA NAME: sdk/web in a browser, as the program that ContractIT drives. See peer.mjs among the daemon's tests.
// DATA is a router's folder in a testnet with a bridge. With the name "-" it does not listen.

import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { Tab, launch, root, serve } from "./rig.js";

const [data, name] = process.argv.slice(2);
const read = (...path) => readFileSync(join(...path), "utf8");
const browser = await launch("chromium");
const { page } = await Tab.open(browser, (await serve(join(root, "sdk/web/package.json"))).url);

console.log(await page.evaluate(async (source, network, listens) => {
  const { open } = await import(URL.createObjectURL(new Blob([source], { type: "text/javascript" })));
  const unread = [];
  let onNews = () => {};
  const onMessage = ({ data }) => new Promise((finish) => {
    unread.push({ data, finish });
    onNews();
  });
  const me = await open({ ...network, onMessage: listens ? onMessage : undefined });
  window.send = (to, size) => me.send(to, "abcdefg".repeat(size / 7 + 1).slice(0, size))
    .then(() => "acknowledged", ({ outcome, reason }) => `failed ${outcome} ${reason}`);
  window.take = async () => {
    while (unread.length === 0) await new Promise((resolve) => (onNews = resolve));
    const { data, finish } = unread.shift();
    finish();
    return new TextDecoder().decode(data);
  };
  return me.address;
}, read(root, "sdk/web/hollowmere.js"), { routers: read(data, "../bootstrap"), bridges: read(data, "../bridge"), testnet: true }, name !== "-"));

let taken = 0;
const commands = {
  async send(to, ...sizes) {
    const outcomes = await page.evaluate((peer, all) => Promise.all(all.map((size) => send(peer, size))), to, sizes.map(Number));
    console.log(outcomes.join("\n"));
  },
  async post(to, count, size) {
    await page.evaluate((peer, length, bytes) => { window.posted = Array.from({ length }, () => send(peer, bytes)); }, to, Number(count), Number(size));
    console.log("posted");
  },
  async await() {
    console.log((await page.evaluate(() => Promise.all(posted))).join("\n"));
  },
  async read(count) {
    for (let left = Number(count); left > 0; left--) {
      const text = await page.evaluate(() => take());
      console.log(`message ${taken++} ${text.length} ${createHash("sha256").update(text).digest("hex")}`);
    }
  },
};

for await (const line of createInterface({ input: process.stdin })) {
  const [verb, ...words] = line.split(" ");
  await commands[verb](...words);
}
await browser.close();
