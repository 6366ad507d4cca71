# A hostile host could put a removal into effect before the mail was copied

    Findings: new
    Status: fixed
    Test: PublicationTest

**How it showed.** Host 1 is cut off, and hosts 2 and 3 sign for a tip with a file. Host 1 is back, and still copying, when host 2 is removed. Host 3 is asked to catch up, and gives host 1 the roster from that request.
Host 1 stopped copying from host 2, `publish` succeeded, and host 3 withheld the file.

**Cause.** [The request to catch up](leaving-host-not-copied.md) proved its right with the signed roster, and whoever has that can publish it. Before that cure the mail was lost with no hostile host.

**Fix.** The folder signs a separate permit for each roster, which names only its number, and the request carries that. `publish` has no key, so the permits are at the end of the file `roster`.
A hostile host can repeat the request until that roster is published, but it could already keep the others from catching up.

**Options that lost.** With no proof, any stranger could keep the hosts from ever saying that they have caught up. One permit for the newest roster would still serve a host that a step before it has removed.

**Cost.** 68 bytes for each roster in the file, which earlier programs then refuse. An earlier file is read, but to remove a host with it needs `newsroom renew` first, and `publish` says so.
Requests stay at version 3, which had not been released.

**Rerun.** `aHostileHostCannotHastenARemoval`, whose host now publishes a roster from anywhere in the request's bytes. It fails so without the cure. Nothing was run on real processes.

**Attacked.** A permit with another number, or for a roster that is published, is refused. [A new host's key](host-key-gives-roster-away.md) also gave a roster away.
