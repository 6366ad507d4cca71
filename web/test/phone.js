// A new browser for each visit, which can be slowed to a fifth of a core, or stopped as a locked phone stops it.

import { readFileSync } from "node:fs";
import { setTimeout as pause } from "node:timers/promises";
import { Worker } from "node:worker_threads";
import { Tab, launch, renderersOf, run, until } from "./rig.js";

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

// Nothing is cached or compiled yet.
export async function inNewTab(network, { slow }, work) {
  const browser = await launch("chromium", { chromiumOptions: network.chromiumOptions });
  const tab = await Tab.open(browser, "https://page.test/blank");
  const pids = await renderersOf(browser);
  const state = new Int32Array(new SharedArrayBuffer(8));
  const throttle = slow && new Worker(THROTTLE, { eval: true, workerData: { pids, state } });
  const lockTheScreen = async () => {
    state[0] = 1;
    await pause(LOCKED_MILLIS);
    state[0] = 0;
  };
  // The most that those processes have held, summed.
  const held = () => pids.reduce((sum, pid) => sum + Number(/VmHWM:\s*(\d+)/.exec(readFileSync(`/proc/${pid}/status`, "utf8"))[1]), 0);
  const blank = held();
  const peakMib = () => (held() - blank) >> 10;
  try {
    const began = performance.now();
    await tab.page.goto(network.url);
    return await work(tab, { lockTheScreen, peakMib, seconds: () => ((performance.now() - began) / 1000).toFixed(1) });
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

export async function connect(tab) {
  await tab.press("form[action=invitation] > button");
  await skipWait(tab, "is not connected yet");
  await skipWait(tab, "is connected");
  await tab.text("#first");
}
