# Work for openings

*Begun on 2027-01-04, at `512fa34`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

**Problem.** An opening that leads to nothing holds one of a destination's 65,536 streams for a minute, so 1,100 a second kept everyone out. An
honest hot destination takes 1,000.

**Choice.** The lease set names an effort, which is zero until openings pass 2,000 a second or the last sixteenth of the streams is reached. So an
ordinary first contact pays nine bytes and no time. A challenge sent in reply would need no change of lease set, but costs a round trip, and has the
destination answer every forged opening. Tor's queue by effort is fairer than one threshold, but needs the openings kept; neither was built. The
puzzle is SHA-256 because the suite has it and one hash checks it. A memory-hard one would narrow a graphics card's lead.

**Figures.** `TollTest`, in virtual time: against ten million hashes a second, 285 of 301 honest tries get in.

**What it does not do.** Work is checked after the tunnels, so it saves streams and CPU, but not bandwidth. With whole routers (`FloodTest`), an
existing conversation's p99 went from 355 ms to 405 under 320 openings a second, and to 1,005 under six times as many, which is still below the
rate that sets off the toll.
