# Lookups that filled a narrow line kept every stream from sending

    Findings: new
    Status: fixed
    Test: ExplorerTest.aMendedBugStaysMended (regressions/84031.json)
    Found by: the search of `sim --explore --loads`, seed 84031

**How it showed.** On a line of 500 kbit/s, an application wrote to 3,000 offline addresses and 12 online ones. Three of the 12 were accepted, and had their records within 7 s. They sent no datagram at all, and timed out.

**Cause.** A stream sends only into a tunnel that has no queue. Lookups go by their own window and budget, which are content with a short queue. So 110 requests a second kept one in both tunnels for 50 s.

**Cure.** A tunnel gives lookups no room once a stream has waited 0.7 s for some, until the stream has been offered it. Lookups then have the next 0.7 s, so a transfer cannot starve them either. The three messages arrive after 4 to 8 s.

**What it costs.** On a full line a lookup can wait for a tunnel's queue to drain. It would have waited in that queue.
