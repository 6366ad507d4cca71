# Among a dozen relays, a holder of backups is also a far end

    Findings: new
    Status: open
    Test: HiddenServerTest

In a network of under about twenty relays, an unlisted router's tunnels may end at a relay that holds its peer backup, and so knows its IP address. At a restart or an outage that relay can tell whose tunnel it carried. `--client`, sources and desks have no holders.

**How it showed.** The tester who wrote the cure found it, as what is left of [holders as far ends](bug-holder-as-far-end.md), in virtual time.

**Cause.** A router wants ten holders that are not its cards, and a third of the relays are far ends. The holders are avoided only while that leaves three far ends, and half of all.

**To try next.** Take no holder that may be a far end once the cards and holders are over half of all relays: promise 4 then needs no more. That rests on a count of relays which is too low while a network forms, so it needs the fault search.
