# Sites for invited readers

2027-01-08.

## The problem

A newsroom's wiki had only its address for a lock. Addresses leak through links, histories and `Referer` headers, and cannot be taken back from one person.
Whoever had one could watch the site's uptime, flood its gateways, and reach its web server.

## The design

[The protocol](../../docs/protocol/private-sites.md) has the formats. An invitation has two secrets. The site's locates the record. The reader's own decrypts the leases, and is mixed into each session init.

Tor stops at encrypting the descriptor. There, anyone with the address sees that the service is up, and a revoked client can go on with the introduction points that it has kept.
Here the handshake is what admits a reader, so revoking takes effect at once, and the site learns whose stream it is. Floodfills did not change, and nor did any byte of a public address.

## Options that lost

All were rejected on paper.

| option | why not |
| --- | --- |
| A record for each reader | A revoked reader could not even see uptime. But each record costs about 160 bytes a second, and 64 of them a megabyte at every start, through two small tunnels. That would mark the router to its guards, and endanger promise 4 |
| A secret address for each reader, as in Tor's old "stealth" mode | Visitors would need no option at all. It costs the same, and the secret leaks as addresses do |
| Only the site's secret for the record, and the check in the handshake | No limit on readers, but a revoked one could still read the leases, and flood them |
| A tree of keys, as in broadcast encryption | Thousands of readers, but an invitation would not fit the 255 bytes of a SOCKS password |
| A list of readers' addresses | The proxy's addresses are throwaways, and a lasting one would link a reader across sites |
| A folder of invitations in the visitor's router, as in Tor | Any page could then test whether its visitor is a reader, by loading an image from the site. And every application's destination would arrive under the reader's name |
| The list inside the key file | Every invitation would rewrite a key that cannot be replaced, and restoring an older key file would make the site public |
| Chromium's `--host-rules`, to put the invitation into the host name | Every user of the machine can read a command line. So `browse` runs a small proxy that adds the login |

## What is left

- A revoked reader knows the site's secret, and so can see whether a record exists. Changing that secret would end all invitations.
- It also knows the leases of that moment, for the ten minutes that they last. They open nothing.
- A stream that a revoked reader opens from a cached record is ignored, and fails only after 52 s. An answer would tell anyone with old leases that the site is up.
- Each slot has its own list, since slots do not talk. Lists merge as two-phase sets, so the order of imports does not matter.
