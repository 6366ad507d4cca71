// node test/journey.js TESTNET BROWSER: a source's whole job, by keyboard, on a screen of 360 px.

import assert from "node:assert/strict";
import { existsSync, mkdirSync, readFileSync, readdirSync, writeFileSync } from "node:fs";
import { join, resolve } from "node:path";
import { after, before, test } from "node:test";
import encodeQR from "qr";
import { Tab, launch, onDesk, run, serve, temporaryFolder, until } from "./rig.js";

const [testnet, browserName] = process.argv.slice(2);
const pageFile = resolve(testnet, "hollowmere.html");
const invitation = readFileSync(join(testnet, "invitation"), "utf8").trim();
const folder = temporaryFolder();
const file = (name) => join(folder, name);
const words = `From ${browserName} at ${Date.now()}: naïve <b>&amp;`;
const site = await serve(pageFile);
let browser;
let phrase;
let thread;

before(async () => {
  mkdirSync(file("downloads"));
  await run("convert", "-size", "900x600", "-seed", 1, "plasma:", "-fill", "red", "-draw", "rectangle 0,0 99,99", file("photo.jpg"));
  await run("exiftool", "-overwrite_original", "-n", "-GPSLatitude=48.85", "-Artist=Jo Bloggs", "-Comment=Bloggs", "-Orientation=6", file("photo.jpg"));
  await run("convert", "-size", "360x500", "xc:none", "-draw", "line 5,5 300,400", "-set", "comment", "Bloggs", file("screenshot.png"));
  await run("convert", "-size", "50x50", "xc:red", "xc:blue", file("moving.webp"));
  writeFileSync(file("memo.pdf"), "%PDF-1.4\n1 0 obj\n<< /Author (Jo Bloggs) >>\nendobj\n");
  writeFileSync(file("broken.jpg"), readFileSync(file("photo.jpg")).subarray(0, 100));
  writeFileSync(file("notes.txt"), "Some notes.\n".repeat(20_000));
  writeFileSync(file("code.gif"), encodeQR(invitation, "gif", { scale: 5 }));
  browser = await launch(browserName, { downloads: file("downloads"), chromiumOptions: [`--log-net-log=${file("net.json")}`] });
});

after(() => browser?.connected && browser.close());

// Returns what the page says of it.
async function attach(tab, name) {
  await tab.pick("#files", file(name));
  return tab.text(`#attached > [data-name="${name}"]`);
}

const stored = (tab) => tab.page.evaluate(async () =>
  [document.cookie, localStorage.length, sessionStorage.length, await indexedDB.databases(), await caches.keys(), location.hash, history.state]);

test("a link leads to a tip with files, of which those that cannot be cleaned wait for consent", async () => {
  const tab = await Tab.open(browser, `${site.url}#${invitation}`);
  assert.match(await tab.text("main"), /Whoever serves this page/);
  await tab.assertFitsTheScreen();
  await tab.connect();
  phrase = await tab.begin();
  await tab.type("#text", words);
  for (const name of ["photo.jpg", "screenshot.png"]) assert.match(await attach(tab, name), /A copy without/);
  assert.match(await attach(tab, "notes.txt"), /No hidden details/);
  for (const [name, why] of [["moving.webp", /only still pictures/], ["broken.jpg", /could not make a clean copy/]]) {
    assert.match(await attach(tab, name), why);
    await tab.press(`[data-name="${name}"] > button`);
    await until("the file to go", async () => !(await tab.has(`[data-name="${name}"]`)));
  }
  assert.match(await attach(tab, "memo.pdf"), /held back until you agree/);
  await tab.assertFitsTheScreen();

  await tab.press("#send");
  assert.match(await tab.text("#problem"), /memo\.pdf/);
  assert.equal(await tab.has("#receipt"), false);
  await tab.press("[name=agreed]");
  assert.match(await tab.send(), /^Sent\. Two of the newsroom’s servers.*file-1\.jpg \([^)]*, cleaned\).*file-4\.pdf \([^)]*, not cleaned\)/);

  assert.deepEqual(await stored(tab), ["", 0, 0, [], [], "", null]);
  await tab.press("#quit");
  assert.match(await tab.text("main > p.box"), /your phrase/);
  await tab.close();
  assert.deepEqual(site.requests, ["/"], "the page's own site is asked for the page alone");
});

test("the desk has the text, pictures with only their pixels, and the other files as they were", async () => {
  ({ thread } = (await onDesk(testnet, "list", "--json")).trim().split("\n").map(JSON.parse).find((row) => JSON.stringify(row).includes(words)));
  await onDesk(testnet, "read", thread, "--to", file("desk"));
  const saved = (name) => join(file("desk"), readdirSync(file("desk"), { recursive: true }).find((path) => path.endsWith(name)));
  for (const name of ["file-1.jpg", "file-2.png"]) {
    const [tags] = JSON.parse(await run("exiftool", "-json", "-G", "--File:all", "--ExifTool:all", "--Composite:all", saved(name)));
    const beyondPixels = Object.keys(tags).filter((tag) => !/^(SourceFile|PNG:(Image(Width|Height)|BitDepth|ColorType|Compression|Filter|Interlace))$/.test(tag));
    assert.deepEqual(beyondPixels, [], name);
    assert.doesNotMatch(readFileSync(saved(name), "latin1"), /Bloggs|Google/);
  }
  const upright = await run("identify", "-format", "%wx%h %[fx:p{550,50}.r > 0.9 && p{550,50}.g < 0.1]", saved("file-1.jpg"));
  assert.equal(upright, "600x900 1");
  assert.deepEqual(readFileSync(saved("file-3.txt")), readFileSync(file("notes.txt")));
  assert.deepEqual(readFileSync(saved("file-4.pdf")), readFileSync(file("memo.pdf")));
});

test("a saved page, given a QR code and the phrase, reads, saves, answers and deletes a reply", async () => {
  await onDesk(testnet, "reply", thread, "--message", "Thank you, <i>naïve</i> tab", file("notes.txt"));
  const tab = await Tab.open(browser, `file://${pageFile}`);
  await tab.pick("#scan", file("code.gif"));
  await until("the code to be read", async () => (await tab.text("#invitation")) === invitation);
  await tab.connect();
  await tab.comeBack(phrase);
  assert.equal(await tab.text(".letter .text"), "Thank you, <i>naïve</i> tab");

  await tab.press(".letter a[download]", "Enter");
  const download = file("downloads/file-1.txt");
  await until("the file", () => existsSync(download) && readFileSync(download).equals(readFileSync(file("notes.txt"))));

  await tab.type("#text", "An answer");
  assert.match(await tab.send(), /^Sent\./);
  await tab.press(".letter summary");
  await tab.press(".letter [name=delete]");
  await until("the reply to go", async () => (await tab.has(".letter")) === false);
  await tab.close();
  await onDesk(testnet, "list");
  assert.match(await onDesk(testnet, "read", thread, "--to", file("again")), /An answer/);
});

test("the menu turns the page to Persian, from right to left", async () => {
  const tab = await Tab.open(browser, site.url);
  await tab.press("#languages summary");
  await tab.press("[name=language][value=fa]");
  await until("Persian", () => tab.inPage((page) => page.documentElement.lang === "fa" && page.dir === "rtl"));
  assert.match(await tab.text("main"), /به یک تحریریه بنویسید[^]*میزبان این صفحه/);
  assert.match(await tab.text("footer"), /مدل زبانی/);
  await tab.assertFitsTheScreen();
  await tab.close();
});

test("Chromium has told Google of no form", { skip: browserName !== "chromium" }, async () => {
  await browser.close();
  const requests = readFileSync(file("net.json"), "latin1");
  assert.ok(requests.includes(site.url), "its log is empty");
  assert.ok(!requests.includes("content-autofill"));
});

test("a browser without WebAssembly gets a sentence", async () => {
  const limited = await launch(browserName, { withoutWebAssembly: true });
  try {
    const tab = await Tab.open(limited, site.url);
    assert.match(await until("a sentence", () => tab.page.evaluate(() => /WebAssembly/.test(document.body.innerText) && document.body.innerText)), /needs JavaScript and WebAssembly/);
  } finally {
    await limited.close();
  }
});
