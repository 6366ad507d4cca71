// node test/sdk-faults.js: one web application writes to another while their bridge and relays are killed, and each is frozen.
// It checks the first promise against what both were told.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as pause } from "node:timers/promises";
import { ENVIRONMENT, Tab, hollowmere, launch, renderersOf, root, serve, temporaryFolder, until } from "./rig.js";

// Longer than a message may wait for its outcome.
const LONG_FREEZE_MILLIS = 70_000;
const SHORT_FREEZE_MILLIS = 10_000;

let testnet;
process.on("exit", () => execFileSync(join(root, "hollowmere"), ["testnet", "down", "--dir", testnet], { env: ENVIRONMENT }));
testnet = temporaryFolder();
await hollowmere("testnet", "up", "--routers", 14, "--bridge", "--dir", testnet);
const read = (...path) => readFileSync(join(...path), "utf8");
const pidOf = (name) => Number(read(testnet, name, "pid"));
const site = await serve(join(root, "sdk/web/package.json"));

async function openApplication(context, { listens }) {
  const browser = await launch("chromium");
  const { page } = await Tab.open(browser, site.url);
  const pids = await renderersOf(browser);
  const signal = (name) => pids.forEach((pid) => { try { process.kill(pid, name); } catch {} });
  context.after(() => {
    signal("SIGCONT");
    return browser.close();
  });
  const address = await page.evaluate(async (source, network, publishes) => {
    const { open } = await import(URL.createObjectURL(new Blob([source], { type: "text/javascript" })));
    window.record = [];
    const onMessage = ({ data }) => { record.push({ number: parseInt(new TextDecoder().decode(data)), at: Date.now() }); };
    window.me = await open({ ...network, onMessage: publishes ? onMessage : undefined });
    return me.address;
  }, read(root, "sdk/web/hollowmere.js"), { routers: read(testnet, "bootstrap"), bridges: read(testnet, "bridge"), testnet: true }, listens);
  async function freeze(millis) {
    signal("SIGSTOP");
    await pause(millis);
    signal("SIGCONT");
  }
  return { page, address, freeze, record: () => page.evaluate(() => record) };
}

async function restartBridge() {
  const [, listen] = /--listen\0([^\0]+)/.exec(read(`/proc/${pidOf("bridge-data")}/cmdline`));
  process.kill(pidOf("bridge-data"), "SIGKILL");
  await pause(3000);
  const words = ["bridge", "--testnet", "--listen", listen, "--data", join(testnet, "bridge-data")];
  const bridge = spawn(join(root, "hollowmere"), words, { env: ENVIRONMENT, stdio: "ignore" });
  bridge.unref();
  process.on("exit", () => bridge.kill("SIGKILL"));
}

test("each message arrives once and in order, or its sender is told that it failed", async (context) => {
  const reader = await openApplication(context, { listens: true });
  const writer = await openApplication(context, { listens: false });
  await writer.page.evaluate((to) => {
    window.writing = setInterval(() => {
      const sent = { number: record.length, sentAt: Date.now() };
      record.push(sent);
      me.send(to, String(sent.number).padEnd(2000))
        .then(() => "delivered", (failure) => failure.outcome)
        .then((outcome) => Object.assign(sent, { outcome, at: Date.now() }));
    }, 100);
  }, reader.address);
  async function recovers(from) {
    const now = Date.now();
    await until(`a receipt after ${from}`, async () => (await writer.record()).some(({ sentAt, outcome }) => sentAt > now && outcome === "delivered"));
  }

  await recovers("the start");
  await restartBridge();
  await recovers("the bridge was killed");
  for (const relay of ["3", "8"]) process.kill(pidOf(relay), "SIGKILL");
  await recovers("two relays were killed");
  await writer.freeze(SHORT_FREEZE_MILLIS);
  await recovers("the writer was frozen");
  await reader.freeze(LONG_FREEZE_MILLIS);
  await recovers("the reader was frozen");
  await writer.page.evaluate(() => clearInterval(writing));
  await until("every outcome", async () => (await writer.record()).every(({ outcome }) => outcome));

  const [sent, arrived] = [await writer.record(), await reader.record()];
  const arrivals = new Map(arrived.map(({ number, at }) => [number, at]));
  const none = (what, rows, isWrong) => assert.deepEqual(rows.filter(isWrong).slice(0, 3), [], what);
  none("twice, or out of order", arrived, ({ number }, index) => index > 0 && number <= arrived[index - 1].number);
  none("a receipt for nothing", sent, ({ number, outcome }) => outcome === "delivered" && !arrivals.has(number));
  none("arrived, though it was said not to have", sent, ({ number, outcome }) => outcome === "not_delivered" && arrivals.has(number));
  none("arrived after its outcome", sent, ({ number, at }) => arrivals.get(number) > at);
  none("no outcome within 60 s", sent, ({ sentAt, at }) => at - sentAt > 60_000);
  const failed = sent.filter(({ outcome }) => outcome !== "delivered").length;
  assert.ok(failed > 0, "the long freeze makes some fail");
  context.diagnostic(`${sent.length} sent, ${arrived.length} arrived, ${failed} failed`);
});
