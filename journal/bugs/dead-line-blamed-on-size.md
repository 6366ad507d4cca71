# The console blamed the network's size for a dead line

    Findings: new
    Status: fixed
    Test: PageTest

**How it showed.** A router that had lost every peer showed "The network is too small", beside "Reachable by others". `status` said the same.

**Cause.** "No router has answered" was said only with no links, but links that are being dialled count. The router had meanwhile counted every other relay as dead, and its last test of reachability still stood.

**Fix.** `RouterStatus` says how long ago another router was last heard. After 20 s, which is longer than any link's keepalive, the console and `status` say so and advise checking the connection, whether or not the router still counts itself ready. Reachability is then shown as not known.

**What remains.** In the first 20 s the old words can still appear.
