# A message to a drop and its resend could each be erased as a repeat of the other

    Findings: new
    Status: fixed
    Test: DropStoriesTest.aMessageAndItsResendAreNotEachErasedAsARepeatOfTheOther

It was found by reading, and then shown in virtual time. It lost a message that was `stored` and had never been acknowledged.

1. A keyed message reaches one host, which is cut off. Its resend is stored, and a reader is shown that.
2. The original turns up. The reader erases it as a repeat, but reaches only one host, and is killed.
3. A second run asks the other two, meets the original first since it is older, and erases the resend. It is killed too.
4. The first erasure spreads.

A mailbox's own parcels were safe, since a keyed one is pinned while another can turn up ahead of it. Letters were never pinned.

**Fix.** Before a repeat may be erased, the message that stays is pinned, if either is in a drop. That is one write for a letter that repeats unread mail, and nothing for any other.

| what lost | why |
| --- | --- |
| Pinning every keyed letter before it is shown | It adds a round trip to all of a chat's mail. Showing the other copy after a restart is harmless |
| Pinning only when the repeat is the older one | A pin that reached one host could turn up after a run that had not seen it had erased the pinned letter. The later pin must win, so that run needs one too |

As with other pins, mail is still read if the hosts refuse the pin for lack of room. [The repeat then stays](refused-pin-loses-a-message.md).

**That fix has been replaced** by [the rule for erasing](../decisions/erasing-only-by-acks.md): no repeat is erased until a copy is acknowledged, and a note names the repeats that its ack has spared.
