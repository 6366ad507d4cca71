# Tests changed with the cures for hosted mailboxes

| test | change | why |
| --- | --- | --- |
| `StreamServerTest.callersThatAcknowledgeNothingDoNotBlockOthersResponses` | It expects all 5 KiB of the response, and not one message | A short response now goes in pieces |
| `PiecesTest.aRequestOfAnyLengthArrivesWholeInMessagesThatAStreamTakes` | More lengths | The same |
| `AckQueueTest` | Its way to bring a mailbox online is now `Mail.online` | `HostedMailTest` needs it too |
| `MailHostsIT` | It also revokes the token, before the group is closed | A new command |
| `verify/powercut/mailboxes` | Readers acknowledge during the first three quarters of the load, and the judge has a new rule, `back_after_ack`. `open` is tried again after a hang-up, `no_capacity` or `storage`, 600 times at most | No cut had ever met an ack, and a reader's router now loses its disk under it |

Later, and not yet checked by anybody else: `WriterTest.writesThatArriveDuringACommitShareTheNext` waited until all eight writers were blocked on the disk's lock. Only the leader now is, so it also takes a writer that waits for the leader. Its claim is the same.
