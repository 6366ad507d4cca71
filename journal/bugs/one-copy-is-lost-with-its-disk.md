# A mailbox with one copy loses its mail with its disk

    Findings: K1
    Status: no fix is possible
    Test: MailStoreTest.anOldDiskHasAllThatWasHeld
    Found by: a model reading the code, at bac96f4a

On an old or empty disk it lacks what it has `held` since, and repeats what was read. Each mailbox from before there were hosts is such a one.

**What was tried.** [A mirror was built and measured](mailbox-one-copy.md), and that entry shows that no state on one disk can do it. The cure is a second place, which is `hosts`. An upgrade cannot choose that, since it needs a token from an operator whom the owner trusts. A warning would not be a fix, and was not added.

**A second model reading it, at eb417c2d,** agrees that no fix is left. The message is on no other disk, so only a second holder can save it. A mailbox has one as soon as its owner names hosts, and a new one must choose.
The two ways to force that on an old one are worse. To refuse its mail until it has hosts breaks promise 4. To have senders keep what was only `held` leaves evidence on a source's machine, and fails once the source is gone.

## The proof

1. The owner has asked for `one_copy`, so no other machine has agreed to keep this mail, and the sender may be gone for good once it has its receipt.
2. So after the receipt the message's bytes are on one disk only.
3. Take two histories that differ only in the message's text, and lose that disk in both. All that is left is the same, so no program can show the right text in both.

**What the product says.** A new mailbox must choose, and the error that asks for the choice says that its mail is lost with this disk. Each receipt says `held`, and never `stored`.
After a loss, a missing file is reported in the log and in `status`, and `open` gives another `unbroken_since`.
[Most snapshots](snapshot-gives-no-warning.md) are noticed too, but [not all](snapshot-of-a-stopped-router.md). A reader can tell, if it keeps elsewhere what it has acknowledged.

**A second reader of this proof, a model that wrote none of it, agrees.** It looked for a second holder that the owner has not chosen. The sender is one, but may be gone after its receipt, and relays keep nothing by promise 2.
