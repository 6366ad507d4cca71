# A sender never goes round a gap between two groups of relays

    Findings: new
    Status: fixed
    Test: GapTest
    Found by: a model testing b664abbb

**How it showed.** Among 18 relays, two far ends could not reach two others. 21 to 39 of 1,728 couples timed out, and up to 18 of them three times in a row. With those four relays dead, none did.

**The cause.** "Unreachable" was held against the lease alone. The stream backed off and looked the same leases up. Each end's own loops passed, so nothing changed until a tunnel was replaced.

**The cure.** If every lease has been called unreachable, and 5 s later a lookup or the peer itself still names them, the stream asks for a tunnel with another endpoint. Answers do the same. On real processes none of 1,728 couples failed.

**What it costs.** A hostile peer can name gateways that nobody reaches. So a pool builds three such tunnels at once, and then one a minute. A peer that has died together with all of its gateways can cost those too.
