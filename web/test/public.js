// A slow tab on a network without --testnet: its waits, and a killed bridge, a killed host and a locked screen.
// `web/check public` runs it. It prints times, and asserts nothing of them.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as pause } from "node:timers/promises";
import { Worker } from "node:worker_threads";
import { gzipSync } from "node:zlib";
import { startPublicNetwork } from "./public-network.js";
import { Tab, launch, onDesk, run, temporaryFolder, until } from "./rig.js";

const LOCKED_MILLIS = 60_000;

// DevTools' own throttle does not slow workers. This stops the tab's processes for four fifths of every 10 ms.
const THROTTLE = `
  const { pids, state } = require("node:worker_threads").workerData;
  const signal = (name) => pids.forEach((pid) => { try { process.kill(pid, name); } catch {} });
  for (;;) {
    signal("SIGSTOP");
    Atomics.wait(state, 1, 0, 8);
    if (state[0] === 0) signal("SIGCONT");
    Atomics.wait(state, 1, 0, 2);
  }`;

const folder = process.env.KEEP_IN ?? temporaryFolder();
const network = await startPublicNetwork(folder);
console.log(`The page has ${gzipSync(readFileSync(join(folder, "www/index.html")), { level: 9 }).length} bytes with gzip.`);

// Each is a new browser, so nothing is cached or compiled yet.
async function inNewTab({ slow }, work) {
  const browser = await launch("chromium", { chromiumOptions: network.chromiumOptions });
  const tab = await Tab.open(browser, "https://page.test/blank");
  const { processInfo } = await (await browser.target().createCDPSession()).send("SystemInfo.getProcessInfo");
  const pids = processInfo.filter(({ type }) => type === "renderer").map(({ id }) => id);
  const state = new Int32Array(new SharedArrayBuffer(8));
  const throttle = slow && new Worker(THROTTLE, { eval: true, workerData: { pids, state } });
  const lockTheScreen = async () => {
    state[0] = 1;
    await pause(LOCKED_MILLIS);
    state[0] = 0;
  };
  try {
    const began = performance.now();
    await tab.page.goto(network.url);
    return await work(tab, { lockTheScreen, seconds: () => ((performance.now() - began) / 1000).toFixed(1) });
  } finally {
    if (throttle) await throttle.terminate();
    await run("kill", "-CONT", ...pids).catch(() => {});
    await browser.close();
  }
}

async function skipWait(tab, words) {
  await until(`the wait that says "${words}"`, async () => (await tab.text("main")).includes(words));
  await tab.press("main details summary");
  await tab.press("#now");
}

async function connect(tab) {
  await tab.press("form[action=invitation] > button");
  await skipWait(tab, "is not connected yet");
  await skipWait(tab, "is connected");
  await tab.text("#first");
}

const sessionsAt = (bridges) => Promise.all(bridges.map((bridge) => bridge.sessions()));
const threadsWith = async (words) =>
  (await onDesk(folder, "list", "--json")).split("\n").filter((line) => line.includes(words)).map((line) => JSON.parse(line).thread);

test("a new tab waits ten minutes before it connects to anything", () => inNewTab({}, async (tab) => {
  await tab.press("form[action=invitation] > button");
  await tab.text("#call");
  assert.match(await tab.text("#activity"), /Time left: 10:/);
  assert.deepEqual(await sessionsAt(network.bridges), [0, 0]);
}));

for (const slow of [false, true, false, true, false, true]) {
  test(`a short tip is confirmed${slow ? ", with a fifth of a core" : ""}`, () => inNewTab({ slow }, async (tab, { seconds }) => {
    await connect(tab);
    const reached = seconds();
    await tab.begin();
    const stretched = seconds();
    await tab.type("#text", "Hi");
    assert.match(await tab.send(), /^Sent\./);
    console.log(`${slow ? "slow" : "fast"}: newsroom after ${reached} s, phrase after ${stretched} s, confirmed after ${seconds()} s`);
  }));
}

test("a photograph outlasts a killed bridge, a killed host and a locked screen, and a new tab reads the reply", async () => {
  const photo = join(folder, "photo.jpg");
  await run("convert", "-size", "3000x2000", "-seed", 1, "xc:gray", "-attenuate", 0.5, "+noise", "Gaussian", photo);
  const phrase = await inNewTab({ slow: true }, async (tab, { lockTheScreen }) => {
    await connect(tab);
    const words = await tab.begin();
    await tab.type("#text", "With a photograph");
    await tab.pick("#files", photo);
    assert.match(await tab.text("#attached > [data-name]"), /A copy without/);
    const sessions = await sessionsAt(network.bridges);
    await tab.press("#send");
    await until("the upload", async () => /^Sending/.test(await tab.text("#progress-text")));
    network.bridges[sessions.indexOf(1)].process.kill("SIGKILL");
    network.hosts[0].kill("SIGKILL");
    await pause(2000);
    assert.equal(await tab.has("#receipt"), false, "the faults come during the upload");
    await lockTheScreen();
    assert.match(await tab.text("#receipt"), /^Sent\./);
    return words;
  });
  const threads = await threadsWith("With a photograph");
  assert.equal(threads.length, 1);
  await onDesk(folder, "read", threads[0], "--to", join(folder, "read"));
  assert.equal(await run("sh", "-c", `identify -format %wx%h $(find ${folder}/read -name '*.jpg')`), "3000x2000");
  await onDesk(folder, "reply", threads[0], "--message", "We have it");
  await inNewTab({ slow: true }, async (tab) => {
    await connect(tab);
    await tab.comeBack(phrase);
    assert.equal(await tab.text(".letter .text"), "We have it");
  });
});
