# With `--testnet`, the source's pages joined an invitation's public routers with their waits off

    Findings: testnet-page-joins-public-routers
    Status: fixed
    Test: LocalSiteTest.pagesWithAPrivateNetworksSafeguardsDoNotJoinAPublicOne
    Found by: a model reading the source's program, after ca6302b1

**Cause.** The pages decide at their start whether the network is private, by their own cards. With none, or only private ones, it was. The source could then agree to use an invitation's routers, which might be public. The terminal's commands decide after that choice.

**Fix.** Those pages refuse public routers before any packet, and say to start again without `--testnet`.

**Cost.** A testnet on public addresses must be named with `--bootstrap`.
