# One session for each stream, behind a masked header

*Begun on 2027-01-04, at `986debe`. [The glossary](../../docs/glossary.md#older-words) has today's names for its terms.*

These choices were made by argument and by arithmetic on sizes; only the last paragraph is measured.

**Finding a parcel's session.** A fixed tag is one table entry, but lets a gateway group parcels into conversations, and lets a
tunnel's far end see that two leases are one destination. A tag for each parcel hides that, at the price of a window of entries for
each of 50,000 streams, which a reordered transfer would outrun. Instead the tag is fixed, and the header is masked under a key that
follows from the receiver's address and incarnation. That costs one keystream block and no state. Its limit: a relay that has looked
the receiver up can unmask its headers.

**What the opening holds.** The first design put the sender's leases in it. But an opening is only ever resent, so its leases would go
stale, and could name a tunnel that a later try's gateway is a hop of. They travel as an ordinary clove, which can share a cell with
the opening's short second part.

**Remembering openings** by their tag needs the receiver to check that the tag follows from the opening. Otherwise a replay under
another tag would be new. `models/check` shows that the promise fails without the memory, if it is dropped at a rotation, if the key
survives a restart, or if the sender follows a restart.

**Acknowledging parcels, not pieces.** Each try has its own counter, so an ack says which route worked and gives a true round trip even
for a resend, and the replay window is also the state of the acks.

**Cost.** Real time on a shared machine, one run of a throwaway loop on the unit tests' network with the real ciphers: 20,000 streams
opened, then 200,000 messages of 100 bytes. Both ends and the test's own checks together took 605 µs for a first contact and 26 µs for
a later message. By the heap's histogram an idle stream is about 2.2 KB at each end, so 50,000 take 110 MB. That is well over the
1 KB that was hoped for; a quarter of it is the peer's leases and the routes to them.
