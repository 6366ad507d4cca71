# A third attempt to stop or silence a router

2027-01-06. An hour, by someone who wrote none of the defences. About half of it went on cures and their tests.

It covered what [the second](floods-second-attempt.md) had left: the application socket and SAM, handshakes, floodfills and membership. Each attack was drawn from reading, and run against ten real routers on loopback, most of them once.

| attack | outcome |
| --- | --- |
| One application writes SAM commands without a pause | [Mended](../bugs/sam-client-keeps-the-thread.md) |
| It sends long ids or names, lookups, or `delete_mailbox` | [Mended](../bugs/waiting-requests-fill-the-heap.md) |
| It opens thousands of SAM connections, or uses long labels on dozens of destinations | [Open](../bugs/sam-connections-fill-the-heap.md) |
| Three applications stop reading | [Open](../bugs/stuck-readers-block-long-messages.md) |
| One address sends forged router infos, or junk initiations | [Mended](../bugs/one-address-spends-shared-work.md) |
| It fills floodfills' lines with pongs | [Open](../bugs/pings-stop-a-floodfills-answers.md) |
| It sends floodfills empty posts | Lookups held. Mended all the same, except [through an endpoint](../bugs/flood-spends-endpoints-share.md) |

**What held.** Floods of `status`, of lookups on a line that worked, and of destinations that were opened and left at once.
So did 100,000 first parts of posts a second. But those reached only five of the eight relays, and the attacker resent no lost packet, so that shows little.
Nothing that a router had accepted was seen to be dropped without a failure.

**The siege** ran for ten minutes on five cores, before these cures. It gave 600 of 600 messages and 120 of 120 visits, with no reserved cell dropped, in 268 MiB.
With the cures it ran for four minutes, and gave 240 of 240 and 48 of 48.

**Not tried.** Tunnels and streams were left to the siege. By reading, one asker can use up the 50 signed peer lists that a router gives in a second.
Floods on lines with a real round trip were not run, nor a responder's first message after an outage at both ends.
