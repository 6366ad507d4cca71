// node test/sdk.js TESTNET: a web application exchanges messages and receipts with the testnet's routers.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { connect } from "node:net";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, test } from "node:test";
import { Tab, hollowmere, launch, root, serve, until } from "./rig.js";

const [testnet] = process.argv.slice(2);
const read = (...path) => readFileSync(join(...path), "utf8");
const browser = await launch("chromium");
after(() => browser.close());
const { page } = await Tab.open(browser, (await serve(join(root, "sdk/web/package.json"))).url);

const address = await page.evaluate(async (source, network) => {
  const { open } = await import(URL.createObjectURL(new Blob([source], { type: "text/javascript" })));
  window.open = (more) => open({ ...network, ...more });
  window.inbox = [];
  const onMessage = ({ data }) => {
    const text = new TextDecoder().decode(data.subarray(0, 20));
    if (text === "refuse this") throw new Error("refused");
    inbox.push(`${text} ${data.length}`);
  };
  [window.reader, window.writer] = await Promise.all([window.open({ onMessage }), window.open()]);
  return reader.address;
}, read(root, "sdk/web/hollowmere.js"), { routers: read(testnet, "bootstrap"), bridges: read(testnet, "bridge"), testnet: true });

const outcomeOf = (to, text, length) => page.evaluate((...words) =>
  writer.send(words[0], words[1].padEnd(words[2] ?? 0)).then(() => "delivered", (error) => `${error.outcome} ${error.reason}`), to, text, length);

test("a program's message is delivered once the application has it", async () => {
  await hollowmere("send", address, "from a program", "--data", join(testnet, "6"));
  assert.deepEqual(await page.evaluate(() => inbox.splice(0)), ["from a program 14"]);
});

test("more than a window's worth arrives once each, in order", async () => {
  const sizes = [...Array(40).keys()].map((number) => 100_000 + number);
  await page.evaluate((all) => Promise.all(all.map((size) => writer.send(reader.address, "x".repeat(size)))), sizes);
  assert.deepEqual(await page.evaluate(() => inbox.splice(0)), sizes.map((size) => `${"x".repeat(20)} ${size}`));
});

test("a mailbox is told that the streams to it continue each other", async (context) => {
  const socket = connect(join(testnet, "6/api.sock"));
  context.after(() => socket.destroy());
  const lines = createInterface({ input: socket })[Symbol.asyncIterator]();
  const next = async (isWanted) => {
    for (;;) {
      const line = JSON.parse((await lines.next()).value);
      if (isWanted(line)) return line;
    }
  };
  socket.write(`${JSON.stringify({ id: 1, op: "open", name: `web-${Date.now()}`, mailbox: true, one_copy: true })}\n`);
  assert.equal(await outcomeOf((await next((line) => line.id === 1)).address, "Hello"), "delivered");
  assert.equal((await next((line) => line.event === "message")).in_series, true);
});

test("an application is told when its router stops", async () => {
  const earlier = page.workers();
  await page.evaluate(async () => { window.doomed = await window.open(); });
  const worker = await until("its worker", () => page.workers().find((each) => !earlier.includes(each)));
  const told = page.evaluate(() => doomed.stopped.catch(String));
  await worker.evaluate(() => { setTimeout(() => { throw new Error("a fault"); }, 1000); });
  assert.equal(await told, "Error: The router has stopped.");
});

test("what the application refuses, or cannot be sent, gets no receipt", async () => {
  assert.match(await outcomeOf(address, "refuse this"), /^(unknown|not_delivered) /);
  assert.equal(await outcomeOf("nobody", "Hello"), "not_delivered bad_address");
  assert.equal(await outcomeOf(address, "", 2 ** 20 + 1), "not_delivered too_large");
  assert.match(await page.evaluate(() => window.open({ bridges: "none" }).catch(String)), /Line 1 of the option bridges/);
});
