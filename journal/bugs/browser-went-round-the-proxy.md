# The guide's browser command let a site go round the proxy

    Findings: new
    Status: fixed
    Test: BrowseIT

**How it showed.** By reading, and then in Chromium 156. The site guide gave Chromium a proxy and no DNS, and a note said that WebRTC goes round a proxy. A page that names a STUN server then has a UDP packet sent to it from the visitor's own address.

**Fix.** `hollowmere browse` starts the browser, and the guide's command is gone.

| setting | what it stops |
| --- | --- |
| WebRTC may use no UDP, and so only TCP through the proxy, which refuses it | STUN, TURN, and candidates with local addresses |
| WebRTC uses no multicast DNS | a query on the local network for any `.local` name that a page gives as a candidate. I had expected the setting above to stop that too; the test showed that it does not |
| no exception for loopback | requests to the machine's own ports and to link-local addresses, which Chromium never sends to a proxy by default |
| every name and address but 127.0.0.1 is unknown | DNS, and any connection if a system policy replaces the proxy |
| no media router, extensions, QUIC or background services | discovery on the local network, and another proxy |
| a new profile, in memory where `/dev/shm` exists, erased at the end | cookies and caches that link visits, and history on the disk |
| UTC and English | two easy marks of where the visitor is |

[Since then](../decisions/a-page-of-many-files.md#what-it-costs) the resolver refuses loopback too, but for the proxy's port.

It first checks that the port is a router's, by asking for 127.0.0.1 port 0: a router takes no IP addresses. Any other SOCKS proxy would fetch what a page names from the visitor's address.

**Test.** In a network namespace with a line to nowhere, a page tries STUN and TURN by address and by name, remote candidates, WebSockets, prefetching, loopback and link-local requests. Every TCP and UDP packet is captured. The old command is run too, and must be seen to leak: it sent STUN and connectivity checks to the page's addresses, asked multicast DNS, and connected to a port on loopback.

**What remains.** This is not Tor Browser: fonts, the screen and the graphics card can still tell visitors apart, and the browser's own bugs apply. A file that is saved and opened is outside it. A system policy can turn WebRTC on again. Firefox is not offered, since it was not tested, and nor was a window on a real screen.
