# A floodfill, or a failed line, made an unlisted router dial strangers

    Findings: new
    Status: fixed
    Test: StandInTest, HiddenServerTest

**How it showed.** A hostile floodfill answered each forwarded call with the first of two parts, twice. The proxy took the call for finished, and the caller timed out and blamed the proxy.
After a call or two all proxies seemed dead, and the desk or server dialled its saved peers, of which the floodfill is one. No attacker was needed either: on real processes, all 21 relays saw a host's line come back after 40 s.

**Cause.** [Saved peers stand in](relay-restart-unmasks.md) when too few proxies answer. That was judged by calls whose outcome the target controls, and all saved peers were then dialled at once. Holders of backups whose links had failed were drawn anew.

**Fix.** Cards and guards are pinged before any other is dialled. Making the proxy count the parts was rejected, since a target has other ways to stall a call.
Once a router has had enough proxies, stand-ins are tried one at a time. An outage then shows it to one or two new routers, where it was about sixteen of 32. A holder is replaced only when a new dial fails while others are heard. A first try asked whether another link was alive, and failed on one seed, since links outlive the line by seconds.

**Cost.** A running router whose cards and guards all die needs some seconds for each dead peer that it tries. A start is as quick as before. A dead holder is replaced 30 s later.

**Elsewhere.** The guards that it tries during an outage, and the peers that it tries if it starts with no line, [also saw it come back](cards-and-new-guards-see-restarts.md).
