// A benchmark, which `web/check timed` runs: how long a short tip takes on a network without --testnet, and how much memory.

import assert from "node:assert/strict";
import { connect, inNewTab } from "./phone.js";
import { startPublicNetwork } from "./public-network.js";
import { temporaryFolder } from "./rig.js";

const network = await startPublicNetwork(temporaryFolder());

for (const slow of [false, true, false, true, false, true]) {
  await inNewTab(network, { slow }, async (tab, { seconds, peakMib }) => {
    await connect(tab);
    const reached = seconds();
    await tab.begin();
    const stretched = seconds();
    await tab.type("#text", "Hi");
    assert.match(await tab.send(), /^Sent\./);
    console.log(`${slow ? "slow" : "fast"}: newsroom after ${reached} s, phrase after ${stretched} s, confirmed after ${seconds()} s, ${peakMib()} MiB more`);
  });
}
