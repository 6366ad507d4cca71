# Nine of 20,000 stories of hosted mail fail, one by a loss

    Findings: new
    Status: open
    Test: MailSearchTest.aStoryThatStillLosesAMessage (expected to fail)
    Found by: MailSearchTest, at 9375eacc

`scripts/store-search --mail 300000 20000` gave these. None has been traced, so each may be a fault of the product, the story or the model. `scripts/store-search --mail SEED 1` prints a story.

| verdict | seeds |
| --- | --- |
| A confirmed message is lost | 306369 |
| A message is shown after its ack | 304119, 305643, 305807, 309963, 310425, 315532, 318408, 318858 |

Some of the repeats may be [a move that full hosts refused](half-moved-mail-comes-again.md). No cure has been tried.
