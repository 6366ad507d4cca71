# Tests changed with the cures for hosted mailboxes

| test | change | why |
| --- | --- | --- |
| `StreamServerTest.callersThatAcknowledgeNothingDoNotBlockOthersResponses` | It expects all 5 KiB of the response, and not one message | A short response now goes in pieces |
| `PiecesTest.aRequestOfAnyLengthArrivesWholeInMessagesThatAStreamTakes` | More lengths | The same |
| `AckQueueTest` | Its way to bring a mailbox online is now `Mail.online` | `HostedMailTest` needs it too |
