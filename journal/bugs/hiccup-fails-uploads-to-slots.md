# Three seconds without a line failed uploads to healthy slots

    Findings: hiccup-fails-uploads-to-slots
    Status: fixed
    Test: SlotsTest.uploadsOutliveAShortOutageOfOurOwnLine
    Found by: a model testing the core, at bac96f4a

**How it showed.** Five of eight uploads ended with `timeout` two seconds into a gap of the sender's own line.

**Cause.** Full memory counts as having heard another slot, since nothing can then be sent to one. That is the normal state of a parallel upload, so any silence put every slot in doubt.

**Fix.** While all of the sender's outbound tunnels are stalled, doubts are dropped, and a message's second starts again. None of the eight then failed, in one run on real processes.

**What is left.** With full memory, a gap of the *slot's* line, or of only the sender's downlink, still ends its streams after about 3 s. They fail explicitly.

**Cost.** A slot that dies during the sender's own outage is given up that much later.
