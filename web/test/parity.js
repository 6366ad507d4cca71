// node test/parity.js TESTNET: a tab must compute exactly what the JVM does. See the package org.hollowmere.web.parity.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { before, test } from "node:test";
import { Tab, launch, onDesk, root, run, serve, temporaryFolder, until } from "./rig.js";

const [testnet] = process.argv.slice(2);
const folder = temporaryFolder();
const target = join(root, "web/target");
const onJvm = {};
let inTab;

async function runOnJvm(part) {
  const classPath = `${target}/classes:${readFileSync(join(target, "class-path"), "utf8")}`;
  const options = ["-Xmx1g", "-Duser.language=en", "--enable-native-access=ALL-UNNAMED", ...process.env.JAVA_PROPERTIES.split("\n")];
  const main = ["org.hollowmere.web.parity.OnJvm", part, testnet, join(folder, part)];
  onJvm[part] = await run(join(process.env.JAVA_HOME, "bin/java"), ...options, "-cp", classPath, ...main);
}

async function visitTwice() {
  await runOnJvm("tip");
  const { thread } = JSON.parse((await onDesk(testnet, "list", "--json")).split("\n").find((line) => line.includes("A seeded tip")));
  writeFileSync(join(folder, "answer.txt"), "An answer.\n".repeat(1000));
  await onDesk(testnet, "reply", thread, "--message", "A reply: ß, ж, 文", join(folder, "answer.txt"));
  await runOnJvm("replies");
}

before(async () => {
  await Promise.all([runOnJvm("network"), runOnJvm("monitors"), runOnJvm("collections"), runOnJvm("streams"), runOnJvm("text"), visitTwice()]);
  const transcripts = Object.fromEntries(["tip", "replies"].map((part) => [part, readFileSync(join(folder, part), "utf8")]));
  const page = readFileSync(join(target, "parity.html"), "utf8").replace("@SCHEMES@", "'none'").replace("@NETWORK@", JSON.stringify({ network: true, monitors: true, streams: true, collections: true, text: true, ...transcripts }));
  writeFileSync(join(folder, "page.html"), page);
  const browser = await launch("chromium");
  try {
    const tab = await Tab.open(browser, (await serve(join(folder, "page.html"))).url);
    inTab = JSON.parse(await until("the tab's reports", () => tab.errors.length ? assert.fail(tab.errors.join()) : tab.inPage((shown) => [...shown.body.childNodes].map((node) => node.data ?? "").join(""))));
  } finally {
    await browser.close();
  }
});

function assertSame(part) {
  const [ours, theirs] = [inTab[part], onJvm[part]].map((report) => report.split("\n"));
  const differing = theirs.flatMap((line, index) => (line === ours[index] ? [] : [`line ${index + 1}\n  JVM: ${line}\n  tab: ${ours[index]}`]));
  assert.ok(differing.length === 0 && ours.length === theirs.length,
    `The tab and the JVM differ in ${differing.length} lines. docs/web-page.md says where to look.\n${differing.slice(0, 3).join("\n")}`);
}

test("32 routers, with loss and deaths, send the same packets", () => {
  assert.match(onJvm.network, / [1-9]\d* delivered/);
  assertSame("network");
});

test("every thread that waits for a monitor gets it", () => {
  assert.match(onJvm.monitors, /every thread/);
  assertSame("monitors");
});

test("each kind of collection does the same, under random operations", () => {
  assert.doesNotMatch(onJvm.collections, /threw/);
  assertSame("collections");
});

test("streams and arithmetic give the same results", () => {
  assert.doesNotMatch(onJvm.streams, /threw/);
  assertSame("streams");
});

test("files are told apart, and text is escaped, in the same way", () => {
  assert.match(onJvm.text, /MAIL eml/);
  assert.doesNotMatch(onJvm.text, /It threw/);
  assertSame("text");
});

test("a tip with a file makes the same requests", () => {
  assert.match(onJvm.tip, /^confirmed$/m);
  assertSame("tip");
});

test("a reply is read, saved and deleted by the same requests", () => {
  assert.match(onJvm.replies, /A reply: ß, ж, 文\ntrue .*\n0 replies are left/);
  assertSame("replies");
});
