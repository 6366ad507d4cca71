# Only advice kept a source's next visit away from those who saw the last

    Findings: K20
    Status: fixed
    Test: VisitGapTest
    Found by: a model reading the documents and the journal, at bac96f4a

**How it showed.** A router that saw one run start could see the next run's call. [Handing witnesses over](earlier-visit-dates-a-call.md) failed in five cases: no keyring or a reboot; two programs at once; a router that had heard nobody; a kill during a write; and the reverse order, in which a floodfill that saw a lookup is the next visit's card.

**Fix.** One rule for all five. `tip` and its pages send no packet until ten and a half minutes after this user's last router ran. A running one says so in a key of the kernel every 5 s. With no keyring, the last visit counts as having ended when the program started, and after a reboot when the machine or the container did. [Some cases remain](witnesses-are-forgotten.md).

**What lost.** The first version waited between the start and the call. That left the reverse order and three other cases, and kept the router on the network for ten minutes more.

**Cost.** On macOS and Windows each run takes ten and a half minutes longer, and learns only then that UDP is blocked. On Linux only a second try does, even if the first had no line. The page and `--no-wait` let a source skip it.
