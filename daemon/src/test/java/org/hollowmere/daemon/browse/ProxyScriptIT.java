package org.hollowmere.daemon.browse;

import org.hollowmere.testing.Tools;
import org.junit.jupiter.api.Test;

/** Runs the proxy auto-config script in Node.js. */
class ProxyScriptIT {
    @Test
    void aSiteTakesTheProxysNamesInTurnWhateverOtherSitesFetch() throws Exception {
        String test = """
            const assert = require("node:assert");
            const script = atob(process.argv[1].split(",")[1]);
            function namesOfOneSite(requestsBetween) {
              const proxyFor = new Function(script + "return FindProxyForURL;")();
              return [1, 2, 3, 4].map(() => {
                for (let i = 0; i < requestsBetween; i++) proxyFor("http://other.i2p/", "other.i2p");
                return proxyFor("http://one.i2p/", "one.i2p");
              });
            }
            assert.equal(new Set(namesOfOneSite(0)).size, 4);
            assert.deepEqual(namesOfOneSite(1), namesOfOneSite(0));
            """;
        Tools.run("node", "-e", test, ParallelRequests.proxyScript(1080));
    }
}
