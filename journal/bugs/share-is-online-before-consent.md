# `share` published its address before it asked about a small network, and saved its guards only once

    Status: fixed
    Test: ShareIT.aShareCannotBeFoundWhileItsSenderIsAsked, ShareIT.aWaitingShareSavesItsGuardsAgain
    Found by: a model reading b664abbb

**How it showed.** Whoever had the link of a resumed share could see it online while the question was open. A guard that was drawn later in a run was drawn anew after each restart.

**Cause.** The network's size is known only after joining, which was done with the published address. The peers were saved at that moment, and never again.

**Fix.** It joins with a throwaway destination, and publishes after the answer. Both ends save their peers every five seconds, if they have changed.

**Cost.** One more round of tunnel builds before the link is printed.
