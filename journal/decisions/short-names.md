# Short names, and a secure context for sites

2027-01-10.

## Short names

**The problem.** An address has 63 characters, and there was no address book.

A list of names is a list of the sites that someone knows. If the proxy resolved them for everyone, a page could fetch `http://leaks/` and a thousand others, and learn from the answers or their times which its visitor has.

| option | |
| --- | --- |
| The proxy resolves names for every client | A page can test them |
| That, and `browse` keeps names without a dot from the proxy by Chromium's flags | It rests on flags that WebRTC's own sockets may not obey, and protects no other browser |
| `browse` logs in through a proxy of its own, to say that it is a browser | Only Linux can keep other users from that port, and other browsers are still open |
| **Only a client that logs in gets names** | Chosen. Chromium cannot log in, and Firefox does not by default. With an invitation `browse` does log in, so such a login gets none either |

The price is that `curl --socks5-hostname` needs `--proxy-user` too. The commands resolve a name themselves, so the application socket and SAM are unchanged.

## A secure context

`browse ADDRESS` marks that one origin as secure. Chromium takes no pattern for all of `.hollow`.

A secure context has more ways out: WebTransport, and access to devices. The hostile page of `BrowseIT` now tries WebTransport too, and no packet passes the proxy. Sensors, USB, serial ports, Bluetooth, local fonts and the like are blocked in the profile, which no test tries.
It also shows a site more by which to tell browsers apart, such as the size of memory and the graphics card. A site with a certificate of its own making could get that already, after a warning.
