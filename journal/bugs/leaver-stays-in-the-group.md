# Someone who had left a group went on getting its messages

    Findings: new
    Status: fixed
    Test: GroupsTest.whoeverLeavesBeforeFetchingANewListStaysOutForEveryone, forgettingAGroupDoesNotEraseALeavingThatIsYetToBeSent, ChatSearchTest
    Found by: a model testing the chat, at bac96f4a

**How it showed.** Ada added Dan, and Cem left before he had fetched that. The list put Cem back in at his end, and Dan never heard of the leaving.

**Cause.** Whatever came last won. Nothing told a list from before a leaving from a new invitation, and nobody told members whom the leaver did not know.

**Fix.** Lists have ids and name those that they replace, and a leaving ends one invitation for good. A founder who sees a leaving that was made on an older list sends a new one. [The decision](../decisions/chat-order-and-members.md) has the options.
`/forget` also erased a leaving that was not yet stored, and now refuses to.

**Cost.** In that race the founder's chat sends by itself, once for each leaving. Until then, and for good if the founder has erased the group or never runs that chat again, a member whom the leaver did not know still writes to him.
