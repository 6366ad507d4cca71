# A flood through a tunnel can spend its endpoint's share at a floodfill

    Findings: new
    Status: open
    Test: RequestFloodTest

A floodfill [shares its requests by subnet](one-address-spends-shared-work.md), but honest requests come from endpoints. Whoever has a tunnel that ends at a relay can spend that relay's share. In a small network one machine can have a tunnel to every relay.

**How it shows.** Found by the author of that cure, by reading. In the test, the flood comes from the endpoint's own address, and the endpoint's stores are refused. It has not been shown through real tunnels or on real processes.
There, a flood that took all requests of all floodfills failed no lookup, but round trips were under 1 ms.

**Cause.** A floodfill cannot tell an endpoint's tunnels apart, and must not. The endpoint can, but does not limit their posts. One cell holds 21 of the shortest.

**To try next.** Neither was built. A floodfill could charge nothing for a post that is too short to be a request, which would make the flood about four times as dear. An endpoint that is told "busy" could hold back the tunnel that has posted most to that floodfill.
