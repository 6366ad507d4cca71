# A failed reply, or a failed message of a program's last run, can be shown after later ones

    Status: open
    Test: SendsAndRequestsIT.theStreamThatFollowsAFailedAnswerWithdrawsIt, which is expected to fail. The second case has none
    Found by: a model, while it mended [the same for other messages](unknown-message-is-overtaken.md)

**How it shows.** The message has failed as `unknown`, and the mailbox comes to it late, as when only one host has it. Nothing withdraws it.

- The replies to one stream may begin on the peer's own stream, which has no header of ours, and so no series.
- A program that is started again does not know what its last run had under way. It cannot withdraw all that the reader has not met, since that may have had a receipt.

**What is left to try.** A header on the first message of each direction of a stream would give replies a series. A library would need a file of its own to remember its receipts.
