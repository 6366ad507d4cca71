# `sdk/web` told nobody that its router had stopped, and a send could wait for ever

    Status: fixed
    Test: web/test/sdk.js, ContractIT.anAnswerThatNobodyReadsDoesNotFailItsQuestion
    Found by: a model reading b664abbb

**The causes.** After `open`, the router's end rejected a promise that was already fulfilled, so a listener went deaf in silence. A message waited for room in its stream with no deadline, where the socket refuses after 55 s.
And an application without `onMessage` aborted a stream on which an answer came, so a bot that answers before it acknowledges made the question fail.

**The cure.** `stopped` is a promise that is rejected then, so a program that ignores it still gets an unhandled rejection. A peer's messages wait in a lane and are refused once their stream has taken none for 55 s. An answer that nobody listens for is left unacknowledged, as in the other clients.

**The endless wait was only read, and has no test.** With every relay killed, and with the bridge killed, a message of 100 kB or 1 MiB sent 45 s later failed with `timeout` before the new deadline came.

**The cost.** A message that would have been sent when the network came back, minutes later, now fails.
