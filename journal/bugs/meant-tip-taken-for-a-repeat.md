# A tip that a source meant to send again was hidden as a repeat

    Findings: new
    Status: fixed
    Test: SendingAgainTest

**How it showed.** Found by the second reader of [the cure for doubled tips](upload-on-silent-host-doubles.md), on real processes with no fault, 2 times of 2. Ben deleted a thread that Ada had. Its source then wrote "publish this" with a file, "stop it", and the first again. All were confirmed, and Ada's thread ended with "stop it". That broke T1.

**Cause.** Two tips with one number were taken to show that the source had not seen the first. But numbers also start again after a deletion. And once two tips shared a number, every later copy of either was hidden for three days, whatever came between.

**Fix.** Tips of different numbers are never tied. `alsoAfterAColleagueHasDeletedTheThreadAndItsNumbersHaveStartedAgain`, `aSourceWhoChangesTheirMindTwiceHasTheLastWordShown` and `aLastWordIsShownThoughItsFirstCopyWasOnASilentHost` each failed before.

**What failed.** The first cure still tied consecutive numbers, if another tip that was not deleted had the lower.

**Cost.** A true repeat was shown twice if another tip was written in between, until [tips said what their source had seen](repeat-cannot-be-told.md). A tip that is shown twice misleads less than a last word that is hidden.

**Rerun.** The same story, on real processes.

**Attacked.** A second reader broke the first cure on real processes, 2 times of 2. "stop it", with a file, reached only one host, and "publish this" only the other. Once both were back, the source sent "stop it" again, and two hosts confirmed it.
The desk's thread ended with "publish this", and had nothing unread. With no host paused, or with the present rule, it has all three. The first story held, as did a tip that was sent again after a colleague had deleted it.
