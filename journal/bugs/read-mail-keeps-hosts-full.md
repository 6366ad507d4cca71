# Acknowledged mail kept its room while a host waited for that room

    Status: fixed
    Test: FullHostsTest.oneAckOfAKeyedBacklogMakesRoomForHostsThatLackIt
    Found by: a model testing bcc6e46f, on real processes

**How it showed.** Keyed mail filled two of three hosts, and the smallest restarted, with no room to catch up. All 56 messages were read, and the last was acknowledged. Nothing was erased, the host stayed `catching_up`, and an empty mailbox refused all mail.

**Cause.** An ack only *passes* the keyed messages before it. They are done once all three hosts have listed their skips, since one of the two that signed for a skip may lie. A host that was catching up did not count as the third, and nor did two arbiters. So each waited for the other.

**Cure.** In a listing of facts, the third host counts if it has the seat by every host's word, and has listed to the end. All that it could yet copy comes from the two others, which the listing has heard. So the listing has what it would have had afterwards.

| cure that lost | why |
| --- | --- |
| Make done every keyed message that the connection was shown, if its ack covers it | The ack may be for an earlier connection's showing, in which that message was skipped. Beside a liar that erases unread mail |

**What it costs.** Nothing that is known. The argument is by reading: the models of mail have no host that is catching up.

**What is left.** By reading, the same wait remains if the host that lacks room has an empty disk, or if the mailbox has never yet heard all three. Acknowledging each message by its own `seq` frees its room even then.
