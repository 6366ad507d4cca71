# Hosts that could not write could not be read

    Findings: G9
    Status: fixed
    Test: HiddenTipsTest, UnjudgedStoriesTest, DeskSafetyTest

Each week a desk offers one new prekey, and a check failed if no host stored it. So with full or read-only hosts it fetched nothing, and
said that none could be reached.

The check now goes on, and warns that no host has stored the desk's newest keys. It cost nothing.

The fault search now checks "None of the newsroom's servers can be reached", and found a sibling: `newsroom publish` said that of hosts with full disks. So did a desk whose journalist was removed in the middle of a check.
A refusal is now reported as what it is.

It was not run on a real network, and nor was the review's case.
