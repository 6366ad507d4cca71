# The console blamed the network's size for a dead line

    Findings: new
    Status: fixed
    Test: PageTest, SilenceTest

**How it showed.** A router that had lost every peer showed "The network is too small", beside "Reachable by others". `status` said the same.

**Cause.** "No router has answered" was said only with no links, but links that are being dialled count. The router had meanwhile counted every other relay as dead, and its last test of reachability still stood.

**Fix.** `RouterStatus` says how long ago another router was last heard. After 20 s, which is longer than any link's keepalive, the console and `status` say so and advise checking the connection, whether or not the router still counts itself ready. Reachability is then shown as not known.

**Tried on real processes,** with all ten peers of a relay stopped. The new words came after 20 s, and went again at 30 s: it had dialled its own address, as a floodfill does, and heard the answer. Packets from its own address no longer count.

**What remains.** In the first 20 s the old words can still appear. The router's own answers [misled others too](own-answers-hide-a-dead-line.md).
