# A reply was shown before a colleague's earlier one, which the source had answered and deleted

    Findings: new
    Status: fixed
    Test: ReplyOrderTest

**How it showed.** Found by the second reader of [the cure for the order of replies](newest-reply-shown-first.md), on real processes, with no fault. Ada replied to a second tip. The source answered her, and then deleted her reply.
Bo, who had seen only the first tip, then replied. Ada's desk showed his reply before hers, with no mark, against T7.

**Cause.** Bo's fetch brought the source's answer, which counts Ada's reply, so his number was a new one and nothing was marked. But only the replies that he had could raise his count of tips, and a desk orders by that first.

**Fix.** If a tip counts a later reply than any that the desk has, the new reply counts all the tips before that one. The tip itself still shows as unanswered.

**Cost.** Such a reply may be shown after tips that its author had not read, which did come before it. No format has changed.

**Rerun.** The same case, on real processes.
