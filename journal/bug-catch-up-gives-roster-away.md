# A hostile host can put a removal into effect before the mail is copied

    Findings: new
    Status: open
    Test: PublicationTest

With three or more hosts, a hostile one can make `publish` remove another too early. Mail that only those two had signed for is then lost, and `publish` reports success.

**How it showed.** Host 1 is cut off, and hosts 2 and 3 sign for a tip with a file. Host 1 is back, and still copying, when host 2 is removed. Host 3 is asked to catch up, and gives host 1 the roster from that request.
Host 1 stops copying from host 2, `publish` succeeds, and host 3 withholds the file. If host 3 does not pass the roster on, the same test passes.

**Cause.** [The request to catch up](bug-leaving-host-not-copied.md) proves its right with the signed roster, and whoever has that can publish it. Before that cure the mail was lost with no hostile host.

**To try.** Let the folder sign a separate permit with each roster, which names only its number, and send that. `publish` has no key, so the permit must be in the file `roster`, whose format changes.
Leaving the proof out would let any stranger keep the hosts from ever saying that they have caught up.
