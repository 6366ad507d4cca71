# Some earlier fixes have no test

    Findings: K20
    Status: open
    Test: UploadTest, SendingAgainTest, ConversationTest

About a dozen older fixes and rules of congestion control have no test that fails without them, so a later change could undo one unnoticed.
No fault is known in any of them.

The tests were searched by name and subject. Cures were not taken out one by one, so a test of something else may happen to cover one.

| fix | test |
| --- | --- |
| The last chunk of a slow upload (`787da4f0`) | `UploadTest` |
| [The doubled tip](newsroom-fault-search.md) | `SendingAgainTest` |
| The colleague's reply, in the same file | `ConversationTest` |
| [Finding 8](../docs/review.md): a useless key does not count against the guard | none. `DeadChoiceTest` lists such keys, but does not look at the guards |
| Finding 33: guards are never reflectors | none |
| [Bug 17](sim-fault-search.md): a destination that doubts all its homes sends them its whole record | none |
| Bug 18: a message that is stuck looks its peer up every 5 s | none |
| [An accomplice that confirms invented floodfills](netdb-hostile-lists-and-nat.md) | none. `SecondOpinionTest` has a lying card, and `InventedRelaysTest` invented relays |
| [Five rules of congestion control](congestion-rules-tested.md), and four that were not checked | none was added |

No test can show that a test is missing, so none is marked as expected to fail. The finding also names long searches that were not repeated; this file does not account for those.
