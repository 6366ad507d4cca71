# A flood through a tunnel can spend its endpoint's share at a floodfill

    Findings: new
    Status: fixed
    Test: RequestFloodTest

A floodfill [shares its requests by subnet](one-address-spends-shared-work.md), but honest requests come from endpoints. Whoever has a tunnel that ends at a relay can spend that relay's share. In a small network one machine can have a tunnel to every relay.

**How it shows.** Found by the author of that cure, by reading. In the test, the flood comes from the endpoint's own address, and the endpoint's stores are refused. It has not been shown through real tunnels or on real processes.
There, a flood that took all requests of all floodfills failed no lookup, but round trips were under 1 ms.

**Cause.** A floodfill cannot tell an endpoint's tunnels apart, and must not. The endpoint can, but does not limit their posts. One cell holds 21 of the shortest.

**What was first proposed.** Neither was built. A floodfill could charge nothing for a post that is too short to be a request, which would make the flood about four times as dear. An endpoint that is told "busy" could hold back the tunnel that has posted most to that floodfill.

**Fix.** The second. When a floodfill says "busy", the endpoint divides 150 posts a second, just under its share there, equally among the tunnels that have lately posted to it (`PostThrottle`).
What is over is refused with the same NACK. It ends ten seconds after the last refusal, so it costs nothing while floodfills keep up.

**Options that lost.** `FairTokenBucket` by tunnel has sixteen shares, and one machine can have more tunnels than that to one relay. A limit that is always on needs state for every floodfill on the path of every lookup.

**The test was replaced.** The old one sent the flood from the endpoint's own address, past the endpoint, which no endpoint can cure: that is [a shared address](shared-address.md).
The new one sends the same 12,000 posts a second straight at the floodfill from elsewhere, and as many again through tunnels that end where the 50 stores' do. With 20 such tunnels none was stored before, and all 50 are now. One tunnel alone was already held back by its credit.
