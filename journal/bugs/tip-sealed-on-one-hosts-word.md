# With consent, a tip is sealed on one host's word, even to a journalist who has left

    Findings: new
    Status: fixed
    Test: OneHostTest, RemovedJournalistTest

T57 and T33 were broken, [by a decision](../decisions/writing-to-one-host.md). Both showed at 8aa87bd4, with seed 52103, in the stories `two_hosts_one_down_one_restarted` and `a_source_consents_to_an_old_roster`.

T57 says that nothing is sealed on one host's word, even with consent. With that decision the row was reworded, and the one story in which a lone host has an old roster began to withhold consent. That weakened both.
The row and its claim are now as they were, and T64 has what the guides say today.

T33 says that once `publish` has confirmed a removal, no tip is sealed to that journalist. Ben was removed, one of two hosts was killed, and the other came back with a disk from before. A source who consented was told
"only these people can open it: Ada, Ben".

**What held.** The source was warned that the list could not be checked, and nothing was sent without consent. The honest host never gave Ben the tip, before or after the other returned, and Ada read it.
So Ben needs a host's help, or its disk. `179b17f6` also let a source consent to this, and T20 has always allowed an unchecked list with consent.

**What would cure it.** Refuse again, which left 37% of tips unsent in the search's stories with two hosts, against 8%. That restores T57, but not all of T33: two restarted hosts of three also take a provisional tip.

At ccc01354, with seed 52202, the older story `old_disk_while_the_other_is_paused` broke T33 in the same way. Its source consents through `--testnet`, and the other host is only paused.

**Fix.** A source refuses again, with or without consent, unless two hosts show the roster: two with used disks, or one that serves and a new one. After a removal that every host has confirmed, no single old disk or liar can then bring the journalist back.

**What is left** takes two faults: two restarted hosts that both have disks from before the removal, or a liar beside a new host. It still needs the source's consent, and no honest host gives that journalist the tip.

**What it costs.** A newsroom of two hosts takes no tips while either is down. `179b17f6` did, and its story of T20 had a lone restarted host take one. That story and T33 cannot both hold, since a restarted host looks the same with its own disk as with an old one. T20's claims are still made of two restarted hosts of three.
