# A line that comes up just after a start shows the router to many relays

    Findings: new
    Status: open
    Test: StandInTest

If an unlisted router's line comes up between 4 and 25 s after its start, as it may after a power cut, up to 32 relays see that, besides its cards, guards and holders. Any of them that knows its address can match the two. Start the router after the network is up.

**How it showed.** Stated by the author of [the cure for outages](bug-cards-and-new-guards-see-restarts.md), and shown by its second reader on real processes. Two hosts among twenty relays got their line 6 s after they started. They sent to 20 and 19 relays, and in a second run to 16, where a plain restart shows them to ten.

**Cause.** A router that hears nobody at its start sweeps through its saved peers, 8, 16 and then 32 at a time, for promise 4. Each dial is repeated for 2 s, so all of a round see the line come up.

**Why it is not inherent.** Promise 4 needs some 255 peers tried in about 25 s, which is ten a second, and not 32 at once. If each got a single packet, and the guards were pinged all the while, only those tried within a round trip of the line's return would see it.
A small network need not be swept past half of its relays either, and the holders could come first.

**Why no cure was built.** Links have no dial of a single packet, and one lost packet would hide a lone survivor. No attempt was made.
