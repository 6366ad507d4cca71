# In a small network most relays can find a published address at its restart

    Findings: new
    Status: open
    Test: HiddenServerTest, StandInTest

An unlisted router's contact cards, guards and holders of backups see it restart, and any of them that knows its address can match the two. In a network of twenty that is most relays, so host there only what need not stay hidden.

**How it showed.** [On real processes](unmasking-again.md), 14 to 16 of 21 relays saw each restart of a host with four cards. A packaged list makes the same few routers the cards of everybody.

**Why it is not inherent.** Four guards must see it. The others do by choice:

- **Cards** are asked at each start, and for a signed peer list every 30 s or 10 minutes. A router with live guards could ask through those, since both answers are signed.
- **Ten holders** keep promise 4 for an empty disk when all cards are dead. `--client` has none, and gives that up. No design was found that has both.
- **During an outage** it draws up to 24 guards, and all see its line come back. It could wait until it hears anyone, but must then try somebody to find out.
- **Stand-ins add up.** Each outage brings up to two new ones, and some earlier ones are dialled again, so three or four see a later return.
- **If it starts with no line**, it dials all saved peers until that comes up.

**Tried.** [Stand-ins and holders](bug-stand-ins-unmask.md) no longer change at each outage. Asking for lists through a proxy needs a new kind of signed call, and was not built. It would also stop the packets to the cards, which keep a NAT open for the mirrors of backups.
