# A second reading of the harness, and of four disputed rows

By someone who wrote neither the product nor [the merge](one-harness.md). The old checkers are those of 39c36426.

## Is anything weaker?

| what | how it was compared | result |
| --- | --- | --- |
| The rules of all four judges | Read side by side, old and new | As strict or stricter, but for the cases below |
| The router's 36 plans | By a script, option for option | The same |
| Every story's claims, and every fault's facts | By a script, as syntax trees | The same conditions under new names, but for T19 |
| Times, sizes and counts in the workloads | By a script, for each function that kept its name. Nine that differed were read | Constants that moved to another function. **Renamed functions were not compared**, which is most of the workloads of `audit`, `rounds` and `siege`, and all of `powercut` |
| Forgeries | Only counted, and run | No fewer, and each rule has one |

- **T19 was weaker.** Its claim had begun to accept a *confirmed* tip while one host is down and another has restarted, which the store must not say. It again demands "on two disks", and now also the mark and the warning.
- **T16, in `rounds` and `scripted`.** The old condition was wrong: the set-up restarts every host at once, so a warning that names that minute is true. But faults began 15 s later, so a false alarm could name the same minute and pass.
  The plan now waits until that minute is over. A desk's warning gets no excuse.
- **T17.** The old condition was wrong, since the advice to add a third host is true and lasting. Only that line is let through, and only with two hosts. That is as strict.
- **Two excuses are wider, but no old plan can reach them.** Slow disks at two mail hosts now count as a closed group, and only the new `slow-hosts` has those. "Not one of this newsroom" is excused where the removed journalist has replied, and in `load2` and `load3` he never does.

## T57, T33 and T20

**T57 was the wrong test.** One story required the same tip to be refused (T57) and sent (T20). T20's claim, its guide and the threat model's warning are all in 179b17f6. T57 came later, from a sentence that no release had.

- T57 now says that nothing is sealed on one host's word *without consent*. That asks less than it did, and as much as 179b17f6. It is now tried with the lone host serving, restarted and on an old disk, where only the second was.
- **T33's story had been changed by accident.** At 179b17f6 the source in `old_disk_while_the_other_is_paused` gave no consent. It began to when `--testnet` came to stand for consent. It again gives none, and the claim is unchanged.
- In `a_source_consents_to_an_old_roster`, T33 is asked of a source who refuses. One who consents must be warned, the receipt must name the journalist who has left and say that the list is unchecked, and no honest host may give him the tip.

The risk that is left is real, and [stays among the known issues](../bugs/tip-sealed-on-one-hosts-word.md).

## T19 and T54

The store was required to keep these two in other words: a source can write with one host down and another restarted, and is told exactly what is known; and one hostile host can neither hide a tip unnoticed nor bring back a journalist.

- **T19's old claim, that such a tip is confirmed, is wrong for the store.** The restarted host may have an old disk that has forgotten a replacement, so that receipt could be false. The claim is now that the source is told neither more nor less than is known.
  Two new stories check that "on two disks" is true, by erasing each of them.
- **T54's old claim stays for three hosts**, which is the default: all mail must pass. Among two, it must pass or someone must be told, all that was called sent must arrive once the lies end, and no tip may be sealed to the old roster unwarned.
  That asks less than 179b17f6, whose stories had two hosts, and required all mail to pass.

Both are losses of availability against 179b17f6, and neither loses or misreports anything. They are among the known issues.
