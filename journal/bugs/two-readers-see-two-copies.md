# Readers at two routers can be shown different copies of one keyed message

    Findings: new
    Status: fixed
    Test: ReadingTest.anAckOfAnAnswerAtAnotherRouterDoesNotMakeItsAskerRenameWhatFollows, HostedStorageTest.aLetterThatAHostHasButHasNotGivenYetIsNotCalledMissing, MailSearchTest.twoReadersAreShownTheSameCopyOfAKeyedMessage
    Found by: the mail search (seed 1600886), and by reading

A message and its resend were both stored, through different routers. Two readers were connected. One was shown the message, and 27 s later the other was shown the resend, under another name. A program that tells repeats by their names would handle it twice. No host had lied, and nothing was lost.

**Cause.** A resend waits for its picked copy. The reader gives that up, and shows the resend alone, if the picked letter is missing, or waits for anything but another pick. That rule was meant for a letter that may never come. Two other things passed for that.

1. **The wait for the third host.** In the seed, a third router had acknowledged the start of an answer under the asker's label, while a host was silent. The rest of that stream then waited for the third host at the asker, and the picked copy was in it. The first guess, a refused `delete_mailbox` just before, had nothing to do with it.
2. **A letter that a host had not given yet.** `find` called a letter unheard whenever under two of the hosts that answered had it, and none had given it. An answer holds 1 MiB, so with one host behind and one down, the third of several long letters was "missing". So was any young letter in a drop whose one holder died between saying so and giving it. No seed showed this, and a fixed story does.

**Cure.** The first wait [is gone](label-reused-during-its-ack.md), with the acks that needed it, in the model too. A letter is now unheard only if two hosts say that they lack it, which is what the model and the interface always said.
So a pick is given up only if two hosts lack its letter or one before it. Its reader had written those back, so that takes expiry, a liar, lost disks, or two full ones.

**What it costs.** A host that claims a letter and does not give it, while the third is silent, now holds up the reader's questions about other waiting letters too. New mail that follows on is still shown.
