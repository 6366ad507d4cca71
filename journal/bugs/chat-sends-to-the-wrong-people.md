# The chat gave words to people for whom they were not meant

    Findings: new
    Status: fixed
    Test: ChatTest.whatIsErasedWhileTheRouterSleepsIsNotSent, and those below

| what happened | cause | now | test |
| --- | --- | --- | --- |
| On a sleeping router, `/delete` said "Erased", and the next call sent the message. So did `/forget` | The router already held the `send` | The chat ends its connection, which drops waiting sends, and offers the rest again under their keys. `close` would not do: it sends what waits | The one above |
| `echo /card \| hollowmere chat > FILE`, as the guide had it, also saved any new mail in the file that one hands out | Every run shows its mail | `--card` prints nothing else, and leaves mail unread | `ChatIT.aSavedCardHasNoMailInIt` |
| Someone who had blocked a group or its founder went on writing to a removed member | The block discarded the new list | It hides no change to a group that one is still in | `aBlockDoesNotKeepARemovedMemberAmongTheRecipients` |
| ` /to cem`, or a paste that began with it, went as a text to the last choice, and so did the next line | Only a slash in the first column made a command | Space around a known command does not matter. A paste that begins by choosing is refused | `aCommandIsOneThoughItWasPastedWithSpaceAroundIt` |
| `/add dan` with Ben's card renamed Ben, whose words were then shown as Dan's | Adding also named strangers | Refused | `aContactsCardUnderAnotherNameDoesNotRenameThem` |

The first two were seen on real processes, and the others found by reading. [The review](../reviews/second-reading-of-drops-and-chat.md) has the lesser faults.
