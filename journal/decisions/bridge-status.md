# What a bridge tells its operator

**Problem.** A bridge printed one line when it started, and nothing after. One whose firewall dropped UDP looked the same as one that served 200 people.

## How the operator asks

| option | for | against |
| --- | --- | --- |
| A secret path on the bridge's own port | No file; it tests the listener | `status` would need `--listen` as well as `--data`. Behind obfs4 that port is open to every user, and one more answer there is one more thing to probe |
| A file that is rewritten every few seconds | Simple | A stopped bridge looks alive for a while, and the disk gets a history of when users came |
| **A socket in the data directory** | Private by its permissions, and as a router has it | It needs a directory that can be written. A bridge that has none warns, and runs without it |

Metrics use the router's console server, so they have its checks of the user and the origin. They are off by default, because a monitor's history says when a quiet bridge's one user came.

## What counts as trouble

A bridge has no list of relays, so it cannot test the network by itself. It judges by its users' packets, and until one has been answered it says `listening`, not `working`.

The first rule, "eight packets with no answer", would fire after every session, since a link's last acks and its close get none. So the packets must span 4 s with no pause of 4 s (`BridgeTest.theUnansweredLastPacketsOfSessionsAreNoTrouble`).
A lone user with a dead list of routers does look like a firewall. The guide says so.

Being at `--limit-kbit` is a warning and not trouble: the operator chose it.

## The hello moved from a cookie to the subprotocol

A web page cannot set another site's cookie. To keep both would have made two kinds of client that a bridge can tell apart, and two paths to test. The cookie had no other use.

nginx's block knew a user's try by that cookie, so as not to log it while the bridge is down. With the old block, a new client's try is logged with its address. To refuse such a site's users would cause exactly that logging.
So the new block sends a header, and a bridge that sees `X-Real-IP` without it is in trouble, and says why in its log too.
