# How a server tells its visitors apart

2027-01-08. Nothing here was measured; the choices were made on paper, and tested behind nginx.

**The problem.** Every visitor of a site arrived from 127.0.0.1. A server could not limit or ban one without all, and showed them whatever it keeps for localhost.
Tor has `HiddenServiceExportCircuitID` and `unix:` targets for this, and I2P's server tunnels add a header with the visitor's destination.

| what the server is told | verdict |
| --- | --- |
| The visitor's address, as in I2P | Rejected. It would go into logs, and two sites' logs could be joined for a visitor with a lasting address |
| A number for each stream, like Tor's circuit | Rejected. A stream is one connection, so it would tell nothing that the server does not know |
| A hash under a key that the router draws | Rejected. It would change at a restart, and differ between a site's routers |
| **A hash under a key that follows from the site's** | Chosen. Whoever has the site's keys can test a known address against a log; they could have read it from the stream |

**The range.** Tor uses `fc00::/7`. Rails and Tomcat, among others, take a private address for a proxy of their own, and believe its `X-Forwarded-For`, with which a visitor could pose as another.
`2001:20::/28` is set aside for hashes (RFC 7343) and leaves 100 bits. 36 of them are in the /64 by which servers often ban, so sharing a chosen visitor's /64 takes about 2^36 visits.

**The version.** Version 1 is one line of text, which every server that knows the protocol reads. Version 2 would add nothing that we have to say.

**The syntax.** A target can be given in three places: the command, the socket and the configuration's table, whose values are strings. `proxy:` and `unix:` in the target serve all three. A flag would have needed three spellings.

**What a Unix socket lacks.** A full queue of connections fails at once with EAGAIN, where TCP tries again, so a burst of visitors would have been refused. The router tries again every 100 ms, for the 10 s that TCP gets.
And there is no reset, so a broken upload looks like an ended one. The guide says so.
