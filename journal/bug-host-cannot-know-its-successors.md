# Hosts that know none of the present hosts are believed until one of those reaches them

    Findings: new
    Status: open
    Test: LoneHostTest, PublicationTest

If a host is restored from a time when it was the only one, and the newer hosts are down for over 90 s, it is believed alone: sources with an old invitation see no replies, and can seal a tip to a removed journalist. They are warned only that the newsroom has one host.
And if all hosts were dropped while they were down, and are started again, tips that they confirm before a new host has called them are not fetched. That takes a minute or two. Do not start such hosts.

**How it showed.** It is what the cures for [a lone host](bug-lone-host.md) and for [hosts that were never told](bug-removed-hosts-never-told.md) leave. The first case was found by a tester of the operator's tools, on real processes.
`norIfThatHostStaysAway` and `untilTheyHaveTheyConfirmNoTipThatIsLost` show them.

**Cause.** As for [a held-back tip](bug-provisional-tip-released.md): the source and every host that it can find hold a roster that is signed and in date, and all the hosts of that roster answer.

**To try.** A removed host that has been told could put its letters to the new hosts, as any stranger may. That would mend the second case, unless it is switched off first. For the first, a source could be asked for consent whenever the roster names one host.

**Second reading.** It stays open, since both ideas above are untried. Only this much is shown: in the first case no host or source can *know*, because all that they see is what they would see if no host had ever been added.
That does not rule out asking for consent, or saying that there may be more. The second case is not of that kind, since the new hosts know the old ones.
By reading, each case is a little wider. The first host of a newsroom made with `--hosts 1` is also alone when it comes back with an *empty* disk. And old hosts that were told, and are then all restored from backups, are not told again until a new host restarts.
