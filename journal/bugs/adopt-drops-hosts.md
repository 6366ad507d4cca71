# `adopt` said nothing when it kept a removed host, or left out an added one

    Findings: new
    Status: fixed
    Test: AdministrationTest

**How it showed.** Found by a reader of the merge. If each copy of the folder had removed the other's last host, `adopt` signed a roster that named one of them, though it might have been seized. And if the two had over five hosts between them, the last were dropped.

**Cause.** Hosts must merge any two rosters, so the merge bends to the limits of one to five. `adopt` used it, though it has a person to ask.

**Fix.** If no host would remain, `adopt` changes nothing and asks for a new one. It then signs that host's addition before the old one's removal, so that the mail is copied. It names each host for which there is no room, and such a host [forwards its mail](removed-host-keeps-its-mail.md).

**An option that lost.** Refusing over five hosts. If the other copy has five, the folder could never get below six, since it cannot remove its own last.

**Cost.** None. **Rerun.** Two tests.

**Attacked.** By a second reader, on real processes. After each copy had removed the other's last host, `adopt` refused, and with a new host it kept a tip and its file. With six hosts it named the one left out, which then said that it could be switched off. Nothing was found.
