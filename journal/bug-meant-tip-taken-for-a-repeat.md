# A tip that a source meant to send again was hidden as a repeat

    Findings: new
    Status: fixed
    Test: SendingAgainTest

**How it showed.** Found by the second reader of [the cure for doubled tips](bug-upload-on-silent-host-doubles.md), on real processes with no fault, 2 times of 2. Ben deleted a thread that Ada had. Its source then wrote "publish this" with a file, "stop it", and the first again. All were confirmed, and Ada's thread ended with "stop it". That broke T1.

**Cause.** Two tips with one number were taken to show that the source had not seen the first. But numbers also start again after a deletion. And once two tips shared a number, every later copy of either was hidden for three days, whatever came between.

**Fix.** A deleted tip no longer counts as sharing a number (`alsoAfterAColleagueHasDeletedTheThreadAndItsNumbersHaveStartedAgain`). Tips of different numbers are tied only if no number lies between (`aSourceWhoChangesTheirMindTwiceHasTheLastWordShown`). Both tests failed before.

**Cost.** A true repeat is shown twice if two other tips were written in between, which is [an open bug](bug-repeat-cannot-be-told.md). A tip that is shown twice misleads less than a last word that is hidden.

**Rerun.** The same story, on real processes.
