# In `browse`, a site could count its visitor's requests to other sites

    Findings: new
    Status: fixed
    Test: ProxyScriptIT.aSiteTakesTheProxysNamesInTurnWhateverOtherSitesFetch

**Seen** by a tester at b4609645, with Chromium 156 on a network of 14 real routers. A page fetched one small file after another, and its server noted the connection on which each request came. They came on four connections in turn.
The user then opened another site in a new tab. Each of the four requests to that site made the first site's requests skip a connection, and nothing else did.

So a site that is open learns when its visitor uses any other, and the number of those requests modulo four. It needs no help from the other site. With help, the two can tell that their two throwaway destinations are one visitor.

**Cause.** [The proxy has four names](../decisions/a-page-of-many-files.md), each with its own connections. The script in `ParallelRequests` took them in turn, with one counter for all sites. 4498513b has no such script.

**Cure.** A counter for each host. With that, the same run had no skip in 150 requests, and pages loaded as fast. Sites can still signal to each other by [what else they share](visitors-share-memory.md).
