// node test/pages.js TESTNET: what a newcomer does with the page besides the straight way.

import assert from "node:assert/strict";
import { mkdirSync, readFileSync, readdirSync, truncateSync, writeFileSync } from "node:fs";
import { join, resolve } from "node:path";
import { after, before, test } from "node:test";
import { Tab, launch, onDesk, serve, temporaryFolder, until } from "./rig.js";

const [testnet] = process.argv.slice(2);
const invitation = readFileSync(join(testnet, "invitation"), "utf8").trim();
const site = await serve(resolve(testnet, "hollowmere.html"));
const folder = temporaryFolder();
const file = (name) => join(folder, name);
const words = `Pages at ${Date.now()}`;
let browser;
let tab;
let thread;

// It takes no room on the disk.
function writeHollow(name, size) {
  writeFileSync(file(name), "");
  truncateSync(file(name), size);
}

before(async () => {
  mkdirSync(file("downloads"));
  writeHollow("video.mp4", 6e9);
  writeHollow("large.bin", 4e9);
  writeFileSync(file("notes.txt"), "Some notes.\n");
  writeFileSync(file("Ledger.XLSX"), `PK\x03\x04${"\0".repeat(100)}`);
  browser = await launch("chromium", { downloads: file("downloads") });
  tab = await Tab.open(browser, site.url);
});

after(() => browser?.close());

async function chooseLanguage(tag) {
  await tab.press("#languages summary");
  await tab.press(`[name=language][value=${tag}]`);
  await until(tag, () => tab.inPage((page, wanted) => page.documentElement.lang === wanted, tag));
}

const asksBeforeLeaving = () => tab.page.evaluate(() => !dispatchEvent(new Event("beforeunload", { cancelable: true })));

test("a pasted link outlasts a change of language, and is taken for its invitation", async () => {
  const link = `https://example.org/tips/#${invitation}`;
  await tab.focus("#invitation");
  assert.equal(await asksBeforeLeaving(), false);
  await tab.type("#invitation", link);
  await chooseLanguage("fr");
  assert.equal(await tab.text("#invitation"), link);
  assert.equal(await asksBeforeLeaving(), true);
  await tab.connect();
});

test("so does a phrase that is being typed", async () => {
  await tab.type("input#phrase", "abandon ability");
  await chooseLanguage("en");
  assert.equal(await tab.text("input#phrase"), "abandon ability");
});

test("a file that is too large is named, and leaving with only a file attached asks first", async () => {
  await tab.begin();
  await tab.pick("#files", file("video.mp4"), file("notes.txt"));
  await until("the other file", () => tab.has("#attached > [data-name]"));
  assert.match(await tab.text("#problem"), /“video\.mp4” is over 5 GB, and has been left out/);
  assert.equal(await asksBeforeLeaving(), true);
});

test("a large file shows its progress, and can be taken off while it is being screened", async () => {
  await tab.pick("#files", file("large.bin"));
  // From a third on, the program is reading it.
  await until("progress", () => tab.inPage((page) => page.querySelector("#attached progress")?.value > 0.334));
  await tab.press("#attached progress + button");
  await tab.text("#send");
  assert.deepEqual(await tab.inPage((page) => [...page.querySelectorAll("#attached > li")].map((row) => row.dataset.name)), ["notes.txt"]);
});

test("an Office file arrives with its own ending", async () => {
  await tab.pick("#files", file("Ledger.XLSX"));
  await tab.press("[name=agreed]");
  await tab.type("#text", words);
  assert.match(await tab.send(), /file-2\.xlsx/);
  ({ thread } = (await onDesk(testnet, "list", "--json")).trim().split("\n").map((line) => JSON.parse(line)).find((row) => row.preview === words));
  assert.match(await onDesk(testnet, "read", thread, "--json", "--to", file("desk")), /file-2\.xlsx/);
});

test("two taps on Save leave one copy, and the page says so", async () => {
  await onDesk(testnet, "reply", thread, "--message", "Thank you", file("notes.txt"));
  await tab.press("#check");
  await tab.text(".letter a[download]");
  await tab.inPage((page) => [1, 2].map(() => page.querySelector(".letter a[download]").click()));
  await until("the word", async () => /Saved among your downloads/.test(await tab.text(".letter")));
  await until("the file", () => readdirSync(file("downloads")).includes("file-1.txt"));
  // A second copy would have come by the end of another message.
  await tab.type("#text", "Thanks");
  await tab.send();
  assert.deepEqual(readdirSync(file("downloads")), ["file-1.txt"]);
  await tab.close();
});
