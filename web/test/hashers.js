// node test/hashers.js: in Firefox, each of many new routers starts several hashers at once, as a first proof of work does.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { Tab, launch, root, run, serve, temporaryFolder } from "./rig.js";

// When a worker started them, one router in five hung.
const ROUTERS = 30;

// It stands in for the compiled Java, which would take seconds to come to its first proof.
const JAVA = `export function main() {
  const hash = () => hollowmere.argon2id({ passes: 1, mib: 4, password: new Int8Array(8), salt: new Int8Array(16) });
  const threads = [0, 1, 2, 3].map(() => new Promise((start) => setTimeout(start)).then(hash));
  Promise.all(threads).then((all) => postMessage({ event: "ready", address: all.map(({ hash }) => hash.length).join() }));
}`;

test("hashers that start together all answer", async (context) => {
  const folder = temporaryFolder();
  const [java, module, page] = ["java.js", "module.js", "page.html"].map((name) => join(folder, name));
  writeFileSync(java, JAVA);
  writeFileSync(page, "<!doctype html>");
  await run("node", join(root, "web/bundle.js"), java, module);
  const browser = await launch("firefox-esr");
  context.after(() => browser.close());
  const tab = await Tab.open(browser, (await serve(page)).url);
  const answers = await tab.page.evaluate(async (source, routers) => {
    const { open } = await import(URL.createObjectURL(new Blob([source], { type: "text/javascript" })));
    const all = [];
    while (all.length < routers) {
      const router = await open({});
      router.close();
      all.push(router.address);
    }
    return all;
  }, readFileSync(module, "utf8"), ROUTERS);
  assert.deepEqual(answers, Array(ROUTERS).fill("32,32,32,32"));
});
