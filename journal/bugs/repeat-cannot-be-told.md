# A desk could not always tell a repeated tip from one that was meant twice

    Findings: new
    Status: fixed
    Test: SendingAgainTest

**How it showed.** Found by the second reader of [the cure for doubled tips](upload-on-silent-host-doubles.md). It needs a tip that is only on a host which is silent at the source's next visit, and two tips with the same text and files.

- If the source wrote another tip before sending the first again, it was shown twice, against T22: `alsoIfTheSourceWroteSomethingElseInBetween`, `aTipArrivesOnceThoughTwoOthersWereWrittenBeforeItWasSentAgain`.
- If a later tip was on the silent host too, and the source's next tip was the first again, nothing showed that it had come: `aRepeatWithTheNumberOfTheFirstIsNotHiddenBehindALaterTip`.

**Cause.** A desk had only the tips' numbers. They are the same for a source who saw the first copy and for one who saw another tip with its number.

**Fix.** A tip lists, under its seal, the recent tips with files that its source had seen (`SeenTips`). Equal tips are one only if neither lists the other.
That says what the source knew, and not what they meant: one who was told of the first, and cannot see it now, may mean the second. So the desk shows what is true in both cases.
The tip stands in the place of its last copy, is unread again, and says how often it was sent and where the first copy stood (`aRepeatThatIsTheLastWordIsShownLastAndAsNew`).
The groups are worked out from the letters each time, and no longer stored as a shared arrival. The rules that a repeat is no news, unless the first lost its files, have gone.

**Options that lost.**
- A field in the letter. A desk that had not been upgraded would fail to open the tip, and never try again. The list is in the unused end of the postscript's slot, so no item grows.
- Asking the source. The question would come at every upload while a host is silent, and a wrong answer would hide a tip.
- Tying tips by their numbers, whatever lay between or only if consecutive. Both [hid a source's last word](meant-tip-taken-for-a-repeat.md).

**Cost.** A repeat makes a tip that was read unread again. If a colleague has deleted only one of the copies, both are shown: a source cannot see a deleted tip, and may have meant the other.
A tip's readers learn the first 4 bytes of the ids of its source's other recent tips with files.
A desk's stored letters gain the list, which earlier versions cannot read. An earlier program of a source cannot read a new tip's checkpoint.
Tips without a list are tied only by an equal number, as before: those of earlier versions, and those after 127 tips with files in four days.

**Rerun.** The story `sent_again_after_another_tip`, on real processes.

**Attacked.** By its author: a last word that is a repeat, a repeat beside two tips that were both meant, and a tip that is meant twice in one visit. Each is a test.
Tips that could not see each other are still ordered by their numbers, equal or not, since no finer time than the day is recorded.

A second reader mixed this program with one from before the cure, on real processes: a repeat and then a tip that was meant again, from either program, read by an old desk, a new one, and one that was upgraded in between. Each desk showed the two, with their files, and both programs read the reply.
What the list gives away was only read. It is under the tip's content key, its slot has one size, and it names only tips of the same source, so nothing was found beyond what the threat model says. The largest checkpoint still fits beside it.

One fault was found by reading. Working out the groups copied every list into a set, at about 7 KB for each tip, so a stranger's thread of some 60,000 tips would have filled a desk's heap. That was not run.
A tip is now compared with the list of a group's last copy only. `RepeatsTest` measures the memory, and failed before.

A third reader only read that change. Comparing with the last copy alone differs only if a tip is ordered after one that had seen it, with a third equal tip between them. That takes a source whose date goes back. The three are then shown as one tip that was sent three times, which is true.
