// A slow tab on a network without --testnet: its waits, and a killed bridge, a killed host and a locked screen.
// `web/check public` runs it. It asserts nothing of speed, which timed.js measures.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as pause } from "node:timers/promises";
import { gzipSync } from "node:zlib";
import { connect, inNewTab } from "./phone.js";
import { startPublicNetwork } from "./public-network.js";
import { onDesk, run, temporaryFolder, until } from "./rig.js";

const folder = process.env.KEEP_IN ?? temporaryFolder();
const network = await startPublicNetwork(folder);

const sessionsAt = (bridges) => Promise.all(bridges.map((bridge) => bridge.sessions()));
const threadsWith = async (words) =>
  (await onDesk(folder, "list", "--json")).split("\n").filter((line) => line.includes(words)).map((line) => JSON.parse(line).thread);

// Moves the clock of the first wait. That of the second counts only the time for which the tab has run.
const letPass = (tab, seconds) => Promise.all(tab.page.workers().map((worker) => worker.evaluate((millis) => {
  const now = performance.now.bind(performance);
  performance.now = () => now() + millis;
}, seconds * 1000)));

async function secondsLeft(tab) {
  const [, minutes, seconds] = /Time left: (\d+):(\d+)/.exec(await tab.text("#activity"));
  return 60 * minutes + Number(seconds);
}

test("a new tab waits ten minutes before it connects, goes on by itself, and waits at random before it calls", () => inNewTab(network, {}, async (tab, { seconds }) => {
  await tab.press("form[action=invitation] > button");
  await tab.text("#call");
  assert.match(await tab.text("#activity"), /Time left: 10:/);
  await letPass(tab, 420);
  await until("the time to pass", async () => (await secondsLeft(tab)) < 300);
  await tab.press("#call");
  assert.match(await tab.text("#receipt"), /not over/);
  assert.deepEqual(await sessionsAt(network.bridges), [0, 0]);

  const before = seconds();
  await letPass(tab, 240);
  await until("the second wait", async () => /is connected/.test(await tab.text("main")));
  const left = await secondsLeft(tab);
  assert.ok(left <= 300 && left + (seconds() - before) >= 29, `it waits for ${left} s`);
  await until("the time to pass", async () => (await tab.has("#first")) || (await secondsLeft(tab)) < left);
}));

test("the page is at most 1 MB with gzip", () => {
  const { length } = gzipSync(readFileSync(join(folder, "www/index.html")), { level: 9 });
  assert.ok(length <= 1_000_000, `it has ${length} bytes`);
});

test("a photograph outlasts a killed bridge, a killed host and a locked screen, and a new tab reads the reply", async () => {
  const photo = join(folder, "photo.jpg");
  await run("convert", "-size", "3000x2000", "-seed", 1, "xc:gray", "-attenuate", 0.5, "+noise", "Gaussian", photo);
  const phrase = await inNewTab(network, { slow: true }, async (tab, { lockTheScreen }) => {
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
  await inNewTab(network, { slow: true }, async (tab) => {
    await connect(tab);
    await tab.comeBack(phrase);
    assert.equal(await tab.text(".letter .text"), "We have it");
  });
});
