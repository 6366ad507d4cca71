# A letter after a long suspend was shown with a gap that was none

    Findings: new
    Status: fixed
    Test: DropStoriesTest.aStreamIsIdleWhileItsMachineIsSuspended

Hosts keep an ack for eight days longer than its letter, so a stream to a drop ends after seven idle days. Those were counted on the monotonic clock, which stops while a laptop is shut.
A letter that was sent 20 days after an acknowledged one, and read 25 days later, told its reader that mail had expired unread.

**Fix.** Before it takes a message, the stream also compares its last letter's time with the network's.
