# With consent, a tip is sealed on one host's word, even to a journalist who has left

    Findings: K21, K70
    Status: no fix is possible
    Test: FewHostsTest.noTipIsSealedToAJournalistWhoseRemovalWasConfirmed (expected to fail); verify/harness/run newsroom --only two_hosts_one_down_one_restarted,a_source_consents_to_an_old_roster

T57 and T33 are broken, [by a decision](../decisions/writing-to-one-host.md). Both showed at 8aa87bd4, with seed 52103.

T57 says that nothing is sealed on one host's word, even with consent. With that decision the row was reworded, and the one story in which a lone host has an old roster began to withhold consent. That weakened both.
The row and its claim are now as they were, and T64 has what the guides say today.

T33 says that once `publish` has confirmed a removal, no tip is sealed to that journalist. Ben was removed, one of two hosts was killed, and the other came back with a disk from before. A source who consented was told
"only these people can open it: Ada, Ben".

**What held.** The source was warned that the list could not be checked, and nothing was sent without consent. The honest host never gave Ben the tip, before or after the other returned, and Ada read it.
So Ben needs a host's help, or its disk. `179b17f6` also let a source consent to this, and T20 has always allowed an unchecked list with consent.

**What would cure it.** Refuse again, which left 37% of tips unsent in the search's stories with two hosts, against 8%. That restores T57, but not all of T33: two restarted hosts of three also take a provisional tip.

At ccc01354, with seed 52202, the older story `old_disk_while_the_other_is_paused` broke T33 in the same way. Its source consents through `--testnet`, and the other host is only paused.

**Refusing was built, and taken back.** The commit "Seal no tip on one host's word, even with consent" restored T57, and T33 under any one fault. But `179b17f6` had no T57. Its guide, and its story of T20, have a consenting source get through on one restarted host.
That host looks the same with its own disk as with an old one, so that story and T33 cannot both hold for a source who consents. The released stories of T33 gave no consent, since `--testnet` did not yet stand for it. The released behaviour was kept.

**A second reader [agreed](../reviews/one-harness-second-reading.md#t57-t33-and-t20)** that T57 was the wrong test, and replaced it. This is a stated risk to which the source consents, as at `179b17f6`.

**A third reader [opened it again](../reviews/weakened-promises.md).** Refusing cures it under any one fault, and costs only time. So it is a choice, and consent to a warning is not a fix.

**What is left to try.** The source's program gets the same bytes from a host with an old disk as from one where Ben was never removed. So it must seal to Ben in both, or to nobody in either. Refusing in both is the default, and `--send-unchecked` is a released option whose only purpose is to send then.

| option | why it is no cure |
| --- | --- |
| Say who may have left | Nothing that the source can reach knows. The warning says that anyone on the list may have |
| Let the source leave readers out | They would have to know of the removal from elsewhere. It is also a feature |
| Seal each slot again to the silent hosts, which open it only for present journalists | Ben would then need the honest host. But the tip is unreadable until that host is back, and for good if it is replaced, though its source was told that it is on a disk |

An invitation that is made after the removal does prevent it, since no older roster is believed. The [warning](power-cut-counts-as-a-break.md) now says what such a host could do.

**Another model, reading it at 15300e78, agrees that refusing is the only cure.** It does work, so this stays open for as long as `--send-unchecked` can send on one host's word.

**Refusing was weighed again at f14d457b, and not built.** It would break `bac96f4a`'s documented `--send-unchecked` and its story of T20, and a source in a hurry would lose more than they gain. It would not restore T33 either,
since two restarted hosts with old disks also take a provisional tip. A lone host could show a peer's recent signature on its roster, but it has one only in the first minutes of an outage. After those, that is refusing again.

## The proof, and the choice

1. In one history Ben is removed, the hosts that know it are unreachable, and one host has a disk from before. In another nobody was removed, and the same host has only restarted.
2. The source keeps no state, and its invitation is older than the removal. It gets the same bytes in both, so it does the same in both.
3. Whatever it seals must be readable by the present journalists without the silent hosts, or it has not been sent. In the second history Ben is one of those.
4. So it seals to Ben in both, or sends nothing in both.

**The default sends nothing**, so with default settings there is no leak. The only question is whether a source may overrule that, and it stays so. Refusing would leave 37% of tips unsent in the stories with two hosts, against 8%,
and a source who cannot come back has then lost the tip for certain. The leak needs a removal, an old disk, a second host that is out, and a host that helps the former journalist.

**What the product says.** Before the box that gives consent: "It could name someone who has left, and a server in the wrong hands could give that person your message. If that would put you in danger, come back later."

**A second reader of this proof, a model that wrote none of it, agrees,** with one qualification. It shows that no design which *sends* avoids the risk. Not sending avoids it, and is the default. So this is a lasting limit of sending by consent, and not of the product's defaults.
