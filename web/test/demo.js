// node test/demo.js: the link that `hollowmere demo` prints leads to a confirmed tip.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { join } from "node:path";
import { test } from "node:test";
import { ENVIRONMENT, Tab, launch, root, until } from "./rig.js";

test("the demo's page sends a tip", async (context) => {
  // Without a display, it opens no windows of its own.
  const { DISPLAY, WAYLAND_DISPLAY, ...env } = ENVIRONMENT;
  const demo = spawn(join(root, "hollowmere"), ["demo", "--routers", "12"], { env, stdio: ["pipe", "pipe", "inherit"] });
  const ended = once(demo, "exit");
  context.after(() => demo.kill() && ended);
  let said = "";
  demo.stdout.on("data", (text) => { said += text; });
  const [link] = await until("the page's link", () => /file:\S+#hollowmere:\S+(?=\n)/.exec(said));

  const browser = await launch("chromium");
  context.after(() => browser.close());
  const tab = await Tab.open(browser, link);
  await tab.connect();
  await tab.begin();
  await tab.type("#text", "Hello");
  assert.match(await tab.send(), /^Sent\./);
  await tab.close();
});
