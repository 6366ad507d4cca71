# A source whose cards may all be far ends has no safe way

    Findings: K80
    Status: open
    Test: SourceAddressTest.norOneOfThreeOtherCards (expected to fail)
    Found by: a model reading the changed tests, at 0bc6f9fe

**How it shows.** A source with the three cards that this test had at 179b17f6 finds no safe route, and makes no lookup. In 48456881 the test was given other cards. Nothing leaks, and the source is told to get a longer list.

**Cause.** All three are far ends, and a source [calls nobody while a far end may have seen it start](card-cannot-be-spared.md).

**Mostly cured.** One low card [is now enough](mail-hosts-finds-no-safe-way.md#a-short-list-made-it-dial-a-far-end), where it took two. Three random cards have none one time in 27 in a large network, where it was 7 in 27. Among 9 or 14 relays it was 4 and 7 of 100, where it had been 39 and 49.

## Why the rest cannot be cured for a private list

1. A source that has only its list sends its first packet to a card. That card sees its address, and the time.
2. Every card may be the endpoint of one of the host's outbound tunnels. The host chooses those, and changes them every ten minutes.
3. The host must answer within 60 s, for promise 1. Its endpoint then sees it send to a new lease. So one relay has seen the start and the call.
4. To prevent that, the host must avoid that card, or the source must wait. The host can avoid it only if it is told, and a list of cards can name a source to the newsroom.

So the source must wait until the card's sight is old. One that stays open lets go of the card, and calls after ten minutes and the life of its link. A desk keeps its guards, and dials no card again. `tip send` and `mail-hosts status` give up at once, and say so.

**A second model agrees only for a list that the host cannot know.** A network file or an invitation is known to the host, which could keep its far ends off one marked card of each, and learn nothing of a source. That was not built, so this stays open.
It would be simpler for the commands that write such a list to refuse one with no low card. One with twelve subnets nearly always has one.

**Both commands now do,** `network` and `newsroom invite --routers` (`PublishedCards`). They know no relays, so they go by the usual bound. That is exact from about 55 relays up. In a smaller network a card just below it can still be a far end.
So what stays open is a published list of a small network, and for that the commands would need a running router's list of relays.
