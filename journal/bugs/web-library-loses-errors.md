# `sdk/web` told nobody that its router had stopped, and a send could wait for ever

    Status: fixed
    Test: web/test/sdk.js, ContractIT.anAnswerThatNobodyReadsDoesNotFailItsQuestion
    Found by: a model reading b664abbb

**The causes.** After `open`, the router's end rejected a promise that was already fulfilled, so a listener went deaf in silence. A message waited for room in its stream with no deadline, where the socket refuses after 55 s.
And an application without `onMessage` aborted a stream on which an answer came, so a bot that answers before it acknowledges made the question fail.

**The cure.** `stopped` is a promise that is rejected then, so a program that ignores it still gets an unhandled rejection. A peer's messages wait in a lane with the socket's deadline. An answer that nobody listens for is left unacknowledged, as in the other clients.

**The cost.** A burst that takes over 55 s to enter its stream now has its tail refused, as it has on the socket.
