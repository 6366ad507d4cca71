// node test/leaving.js TESTNET: a source leaves the tab before they have seen "Sent", comes back, and sends the same again.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join, resolve } from "node:path";
import { after, before, test } from "node:test";
import { Tab, launch, onDesk, serve, temporaryFolder, until } from "./rig.js";

const [testnet] = process.argv.slice(2);
const invitation = readFileSync(join(testnet, "invitation"), "utf8").trim();
const site = await serve(resolve(testnet, "hollowmere.html"));
const folder = temporaryFolder();
const notes = join(folder, "notes.txt");
let browser;

before(async () => {
  writeFileSync(notes, "Some notes.\n".repeat(20_000));
  browser = await launch("chromium");
});

after(() => browser?.close());

const rowsOf = (output) => output.split("\n").filter(Boolean).map((line) => JSON.parse(line));
const threadWith = async (words) => rowsOf(await onDesk(testnet, "list", "--json")).find((row) => JSON.stringify(row).includes(words))?.thread;

async function visit() {
  const tab = await Tab.open(browser, `${site.url}#${invitation}`);
  await tab.connect();
  return tab;
}

async function write(tab, words, files) {
  await tab.type("#text", words);
  if (files.length === 0) return;
  await tab.pick("#files", ...files);
  await tab.text("#attached > [data-name]");
}

// The page stops as soon as it has given the program the files. The program goes on, and stores the tip.
const freezeOnceSending = (page, hasFiles) => {
  const text = page.querySelector("#progress-text");
  const stage = hasFiles ? /^(Sending|One of|Sent)/ : /./;
  new MutationObserver(() => stage.test(text.textContent) && page.defaultView?.frameElement.remove()).observe(text, { childList: true });
  return true;
};

// The receipt has been drawn, but nobody can have read it.
const freezeAtReceipt = (page) => {
  const frame = page.defaultView.frameElement;
  new MutationObserver(() => /Sent\./.test(page.querySelector("main").innerText) && frame.remove())
    .observe(page.querySelector("main"), { childList: true, subtree: true, attributes: true });
  return true;
};

const goToBackground = (page) => Object.defineProperty(page, "hidden", { value: true }) && true;

const WAYS = {
  async "is frozen while its tip is stored"(tab, words, files) {
    await tab.inPage(freezeOnceSending, files.length > 0);
    await tab.press("#send");
    await until("the tip", () => threadWith(words));
  },
  async "is frozen as it draws its receipt"(tab, words) {
    await tab.inPage(freezeAtReceipt);
    await tab.press("#send");
    await until("the receipt", () => tab.page.evaluate(() => document.querySelector("iframe") === null));
  },
  async "is in the background when its receipt comes"(tab, words) {
    await tab.inPage(goToBackground);
    await tab.press("#send");
    await until("the tip", () => threadWith(words));
    await until("the receipt", async () => /Sent\./.test(await tab.text("main")));
  },
};

for (const files of [[], [notes]]) {
  for (const [way, leave] of Object.entries(WAYS)) {
    test(`a tab ${files.length > 0 ? "with" : "without"} files ${way}, and is closed`, async () => {
      const words = `Left at ${Date.now()}`;
      const first = await visit();
      const phrase = await first.begin();
      await write(first, words, files);
      await leave(first, words, files);
      // Two more checks give the program time for whatever it does after a receipt.
      await threadWith(words);
      const thread = await threadWith(words);
      await first.page.close();

      const second = await visit();
      await second.comeBack(phrase);
      const greeting = await second.text("#replies");
      await write(second, words, files);
      await second.send();
      const farewell = await second.text("#replies");
      await second.close();

      await threadWith(words);
      const letters = rowsOf(await onDesk(testnet, "read", thread, "--json", "--to", temporaryFolder()));
      assert.deepEqual(letters.map((letter) => [letter.text, letter.files.length]), [[words, files.length]]);
      assert.match(greeting, files.length > 0 ? /has arrived\. Do not send it again/ : /has arrived, and is your number 1\./);
      assert.doesNotMatch(`${greeting} ${farewell}`, /write your message again/);
    });
  }
}
