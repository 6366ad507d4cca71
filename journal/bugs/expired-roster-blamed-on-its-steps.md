# `publish` blamed the steps of a move for a roster that had expired

    Findings: new
    Status: fixed
    Test: NewsroomSearchTest

**How it showed.** Found by the newsroom's search, in 4 of 6,000 simulated stories. The network's time jumped 45 days during a `publish` that removed one host. It said that the rosters in between were unfit, and advised `adopt`.

**Cause.** [The cure for a stuck move](move-stuck-on-a-given-up-host.md) looks for steps that are in date, and the newest roster's date had been checked only at the start.

**Fix.** That date is checked again before the steps are blamed. All four stories pass, and one is a test. It was not run on real processes. **Cost:** none.

**Wrong guess.** The search's assertion was first taken to be outdated, and loosened. A second reader showed that the product was wrong, and proposed this cure. The assertion is as it was.

**The judge did change in another place.** 21 of those stories failed because a source is told for good that [the order of two replies is not known](newest-reply-shown-first.md). The judge now accepts that sentence if one reply was written before the other was confirmed, or after it was destroyed.
The same reader agreed that the old check was wrong, rejected a first version that accepted any two replies, and asked for such a condition.
Another reader found no fault in the cure, but the condition is still looser than it could be: one such pair excuses that sentence for any day of its thread, even if the first reply was never sent. Both only read.
