# Two texts changed places in a history

    Findings: K40
    Status: fixed
    Test: ChatTest.aTextThatWasOvertakenSaysSoAndHasItsPlaceInTheHistory, ChatSearchTest
    Found by: a model testing the chat, at bac96f4a

**How it showed.** Once in 5,085 deliveries under kills.

**Cause.** Not established for that case. But each run of a chat, and each try after a failure, has a stream of its own, and streams have no order among them.

**Fix.** Posts are numbered for each recipient, and the history sorts by that. One that comes after its successor has been shown says "This was written before [N]".

**Cost.** None. It is still shown late, since holding back its successor would hide mail behind one that was withdrawn, or read on another machine.
