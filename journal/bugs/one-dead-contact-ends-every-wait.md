# One message that could not be stored ended every wait for mail

    Findings: new
    Status: fixed
    Test: ChatTest.norDoesSuchAMessageEndAWaitForMail
    Found by: a model testing the chat, at bac96f4a

**How it showed.** After a message to a deleted mailbox, `chat --count 1` and `chat --card` always exited with 1 at once.

**Cause.** A run that wrote nothing was taken for one whose purpose is to send what waits.

**Fix.** A run with `--count` or `--card` fails only for its own messages. It cost nothing.
