# Many long messages to addresses that are restarting fail at once

    Status: open
    Test: OutcomesTest.norAreManyLongOnesToAddressesThatAreSoonBack (expected to fail)
    Found by: a model that tried to break [the cures before it](busy-sender-drops-a-restarting-peer.md), before their release

**How it showed.** On real processes, 8 of 12 messages of 1 MB failed as `not_delivered` in one run of two, though their addresses were back within 5 s. Beside eight uploads, one of four messages of 600 kB did. The outcomes were true.

**Cause.** Streams without a record [give up their memory](list-of-the-lately-gone-blocks-the-online.md) to others that wait. With [ten minutes of doubt](../decisions/ten-minutes-of-doubt.md), a sender cannot tell an address that left seconds ago from one that left minutes ago. At b664abbb the first kind had 20 s.

**To try.** Let a floodfill's empty answer say whether the record lapsed under a minute ago.
