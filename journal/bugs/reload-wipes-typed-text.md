# A page wiped typed text by reloading itself after a pause of its program

    Findings: new
    Status: fixed
    Test: PagesIT

**How it showed.** Found by a tester of the clients, in Chromium on real processes. `tip open` or `desk open` was paused for over 30 s while its user typed. When it answered again, the page reloaded itself, and had only the draft from before the pause. That broke T50.

**Cause.** A page that has given its program up posts nothing, since another may have taken the port. It reloaded as soon as the program proved itself again.

**Fix.** After that proof the page first saves its draft, and reloads only once that has succeeded. It does not save after Quit or Lock, or to a desk that has locked itself meanwhile, which has no key to save with.

**Cost.** While the draft cannot be saved, as on a full disk, the page goes on saying that the program is not answering, and tries again every two seconds.

**Rerun.** The tester's script: both pages kept all the text after a pause of 36 s.

**Attacked** by a second reader, in Chromium on real processes, with pauses of 38 s. Text that was typed in the pause was kept on both pages, also when the source had pressed Send meanwhile.
When the pause began just after Send, both pages showed the receipt, and the text did not come back as a draft. Nothing was found.
