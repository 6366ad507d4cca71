# A page of many files

2027-01-10. A page of 48 files and 1.2 MB took 7 to 8 s in Chromium, through SOCKS and `serve`. The goal is 3.5 s.

## Counting the round trips

Opening a connection already costs none: on port 80 the proxy says "connected" at once, and the request travels with the session init. All connections to a site share their windows.

The browser is the limit. Behind a stand-in proxy that answers every request after 0.65 s, and has no limit on bytes, the files came six at a time. That is one round trip for the page and eight for its files, so **no change to the network could get under 5.9 s.**

| Chromium 156, behind that proxy; one run each | connections | load, s |
| --- | --- | --- |
| as `browse` started it | 6 | 6.3 |
| a proxy script that names the one proxy by five names in turn | 10 | 6.4 |
| that, and the feature `RendererSideResourceScheduler` | 10 | 6.5 |
| four names, and the profile says that the site speaks HTTP/2, without the key for the site's partition | 9 | 6.5 |
| four names, and it says so with that key (**chosen**) | 24 | 2.4 |

Chromium has two limits of six. Its socket pools are for each proxy, which the names get round. Its resource scheduler allows a page six pictures at once from a host, unless that host is known to take priorities. Neither has a flag or a policy.

## Not built

- **An HTTP/2 proxy on loopback.** It would serve every site, and not only the first. It needs TLS, a certificate that the browser trusts, and an HTTP/2 server beside the router's keys.
- **Fetching a page's files before the browser asks.** The proxy would have to parse pages, and would fetch what the browser had chosen not to.
- **Firefox,** which has a setting for this. `browse` does not offer it, since it has not been tested for leaks.

## What it costs

- **Only the site that `browse` is started with gains in full,** since the profile can name only that. A site that is reached by a link gets more scripts and styles at once, but six pictures. So a site can tell which it is.
- **The first paint comes later,** since styles now share the path with pictures.
- **The profile's format is Chromium's own.** A version that cannot read it loads as slowly as before, and `BrowseIT` fails.
- **Chromium shows a proxy's script no loopback or link-local address,** and dials those itself. The resolver's rules now refuse them, where the proxy did. They used to allow every port of 127.0.0.1, and now allow only the proxy's. `BrowseIT` tries each.

## On real processes

`./hollowmere lab transfers scenarios/transfers/internet.json --routers 24 --via page --sizes 1200kB`, with the old browser and the new taking turns in one network. The 24 routers and Chromium shared three cores. A short message took 0.54 to 0.78 s.

| three pairs, s | load | first paint |
| --- | --- | --- |
| before | 8.7; 8.0; 10.4 | 2.3; 2.1; 2.5 |
| four names | 5.7; 5.4; 5.9 | 3.3; 3.0; 3.8 |
| eight names | 6.1; 5.1; 7.7 | 3.1; 2.9; 3.5 |

A second network, with `--seed 2 --line server` and a round trip of 0.39 to 0.48 s, gained less: 5.4, 5.6 and 7.3 s became 4.4, 4.5 and 5.9, and the first paint went from 1.6, 1.4 and 1.8 s to 2.3, 3.0 and 2.1. **The goal is missed.**

What is left is the bytes. In virtual time, with a round trip of 0.64 s, 24 connections take 3.4 to 4.1 s: the site may have only 256 KiB on their way until it has measured the path.
