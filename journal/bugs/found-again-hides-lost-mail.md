# `mail-hosts found` from a backup hid the loss of all mail

    Findings: new
    Status: fixed
    Test: FoundingTest
    Found by: a model testing operators' tools, at ca6302b1

**How it showed.** All three hosts lost their disks. `found`, with a folder that had only `group.key`, opened them. A mailbox that had held a message was empty, with `unbroken_since` still 0.

**Cause.** A folder was taken for new if it lacked the file `founded`, as any early or partial copy does.

**Fix.** It must show that it is new, by an empty file that is named after its own inode and time of creation, and that the founding deletes. Any other folder opens empty hosts with a break.

| option that lost | why |
| --- | --- |
| Keep "founded" in `group.key` | A copy from before the founding lacks it, as do all of bac96f4a |
| Give mailboxes the time of the founding | Applications are promised 0 for a group with no break, and a new machine knows no earlier time |
| Refuse a copy | A folder may be moved between the two runs of `found` |

**What it costs.** A new group that is founded from a copy warns for a week. A snapshot of the operator's whole machine, from before the founding, still passes for the original.
