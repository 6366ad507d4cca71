// node test/pages.js TESTNET: what a newcomer does with the page besides the straight way.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdirSync, readFileSync, readdirSync, truncateSync, writeFileSync } from "node:fs";
import { join, resolve } from "node:path";
import { after, before, test } from "node:test";
import { ENVIRONMENT, PATIENCE_MILLIS, Tab, launch, onDesk, root, run, serve, temporaryFolder, until } from "./rig.js";

const [testnet] = process.argv.slice(2);
const invitation = readFileSync(join(testnet, "invitation"), "utf8").trim();
const site = await serve(resolve(testnet, "hollowmere.html"));
const folder = temporaryFolder();
const file = (name) => join(folder, name);
const words = `Pages at ${Date.now()}`;
let browser;
let tab;
let thread;
let threadId;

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

test("an invitation that is cut short is not explained in bytes", async () => {
  const problems = [];
  for (const cut of [1, 2, 3]) {
    const other = await Tab.open(browser, `${site.url}#${invitation.slice(0, -cut)}`);
    await other.press("form[action=invitation] > button");
    problems.push(await other.text("#problem"));
    await other.page.close();
  }
  await tab.page.bringToFront();
  assert.match(problems.join(), /a part is missing or mistyped/);
  assert.doesNotMatch(problems.join(), /byte/);
});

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

test("so does the browser's own Back, and the visit goes on if the source stays", async () => {
  tab.stays = true;
  await tab.page.evaluate(() => history.back());
  await until("the question", () => tab.questions > 0);
  tab.stays = false;
  assert.equal(await tab.has('#attached > [data-name="notes.txt"]'), true);
});

test("a picture of a kind that cannot be cleaned is not told that it moves", async () => {
  for (const name of ["still.gif", "still.tif"]) {
    await run("convert", "-size", "20x20", "xc:red", file(name));
    await tab.pick("#files", file(name));
    await until(name, () => tab.has(`[data-name="${name}"] [name=agreed]`));
    assert.match(await tab.inPage((page, wanted) => page.querySelector(`[data-name="${wanted}"]`).innerText, name), /of five kinds: JPEG/);
    await tab.press(`[data-name="${name}"] > button`);
    await until("the file to go", async () => !(await tab.has(`[data-name="${name}"]`)));
  }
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
  ({ thread, id: threadId } = (await onDesk(testnet, "list", "--json")).trim().split("\n").map((line) => JSON.parse(line)).find((row) => row.preview === words));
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
});

test("a text alone is not measured in bytes, and a phone is not called a computer", async () => {
  await tab.type("#text", "One more thing");
  await tab.inPage((page) => {
    const text = page.querySelector("#progress-text");
    const stages = (page.defaultView.parent.stages = []);
    new MutationObserver(() => stages.push(text.textContent)).observe(text, { childList: true });
  });
  await tab.press("#send");
  await until("the text to go", () => tab.inPage((page) => page.querySelector("#text")?.value === "" && page.querySelector("#receipt.success") !== null));
  const stages = await tab.page.evaluate(() => stages.join());
  assert.match(stages, /\w/);
  assert.doesNotMatch(stages, /0 bytes/);

  const allWords = () => tab.inPage((page) => page.querySelector("main").textContent);
  assert.doesNotMatch(await allWords(), /computer/);
  await tab.press("#quit");
  await tab.text("main > p.box");
  assert.match(await allWords(), /the device off/);
  assert.doesNotMatch(await allWords(), /computer/);
  await tab.close();
});

test("a file that another phrase has lost is not blamed on a reload", async () => {
  tab = await Tab.open(browser, `${site.url}#${invitation}`);
  await tab.connect();
  const phrase = await tab.begin();
  await tab.page.close();
  tab = await Tab.open(browser, `${site.url}#${invitation}`);
  await tab.connect();
  await tab.comeBack(phrase);
  await tab.pick("#files", file("notes.txt"));
  await tab.text("#attached > [data-name]");
  await tab.press("#other-phrase");
  await tab.begin();
  const row = await tab.text("#attached > [data-name]");
  assert.match(row, /must be chosen again/);
  assert.doesNotMatch(row, /reload/);
  await tab.close();
});

test("a desk's page says under which name it saves a file", async (context) => {
  const desk = spawn(join(root, "hollowmere"), ["desk", "open", "--no-browser", "--data", join(testnet, "desk")], { env: ENVIRONMENT, stdio: ["ignore", "pipe", "inherit"] });
  const ended = once(desk, "exit");
  context.after(() => desk.kill() && ended);
  let said = "";
  desk.stdout.on("data", (text) => { said += text; });
  const page = await browser.newPage();
  page.setDefaultTimeout(PATIENCE_MILLIS);
  await page.goto((await until("the desk's link", () => /http:\S+(?=\s)/.exec(said)))[0]);
  await page.locator("#passphrase").fill(ENVIRONMENT.HOLLOWMERE_PASSPHRASE);
  await page.keyboard.press("Enter");
  await page.locator(`a[href="thread?id=${threadId}"]`).click();
  const link = await page.waitForSelector("a[download]::-p-text(.xlsx)");

  const [, name] = /as (\S+)/.exec(await link.evaluate((element) => element.parentElement.innerText));
  await link.click();
  await until(`a file called ${name}`, () => readdirSync(file("downloads")).includes(name));
});
