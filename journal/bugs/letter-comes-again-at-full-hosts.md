# A few stories of hosted mail show an acknowledged message again

    Findings: new
    Status: open
    Test: scripts/store-search --mail 506298 1, at 4498513b
    Found by: MailSearchTest, at aad158ec

Of about 14,400 new seeds, in six ranges from 440000, two failed. Neither lost anything.

In 444333 a drop's letter is acknowledged, hosts' disks fill to the last byte ten seconds later, and a new connection at another router is shown it. It has not been traced, and no cure has been tried.
It has passed since [another cure was undone](lone-letter-escapes-its-ack.md), perhaps only by its timing.
444842 has the shape of [a move that full hosts refused](half-moved-mail-comes-again.md).

At c02f672f, `scripts/store-search --mail 500000 20000` lost nothing. Seeds 506298 and 519263 showed a message after its ack. Neither has been traced, so they may have other causes.

Both pass since hosts begin to catch up with one more request, which only shifts their timing. So no test shows the bug now, though its cause is untouched.
