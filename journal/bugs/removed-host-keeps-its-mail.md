# Mail that only a removed host had was never fetched, though that host was running

    Findings: new
    Status: fixed
    Test: PublicationTest

**How it showed.** In two ways. Hosts that were all dropped while they were down confirmed tips until [they were told](removed-hosts-never-told.md); the author of that cure found it. And `publish --abandon` dropped a host that was only paused for 30 s,
with the last copy of a tip; the second reader of [the cure for `--abandon`](abandon-drops-live-host.md) found that by reading. Old hosts that were told and then restored from backups were also not told again.

**Cause.** Mail moved only between hosts of one roster. Whatever a host had when it heard of its removal stayed there.

**Fix.** A removed host gives its items and tombstones to the present hosts, as any stranger may (`Forwarder`), and its `status` says when it can be switched off. Removed hosts are told every minute, and not just once.

**An option that lost.** The new hosts could copy from a removed one as from a peer. But peers pay only the base price, and the removed host may have been seized.

**Cost.** A removed host finds a new proof of work for each item that it forwards. One that answers is called once a minute for 90 days, as a silent one already was.
A host that is switched off before it has forwarded its mail is a lost disk, as before.

**Rerun.** Four tests, of which none passes without the cure. On real processes as `abandoned_hosts_confirm_a_tip_before_they_are_told`.

**Attacked.** By its author. A tip that was deleted since the removal does not come back, and a deletion that only the removed host had is forwarded. If every present host has lost a tombstone with its disk, a removed host that restarts can bring that item back, as an old disk can.

A second reader ran these on real processes:

- A tip was erased after host 3's removal. Then host 1 lost its disk while host 2 was paused, and host 3 restarted. It gave the tip to host 1 again, but no desk got it, and host 1 erased it once host 2 was back.
- The new hosts had no room for a tip's files, and the source had written again. The desk got both texts, and was told that no host had the files. The old host did not say that it could be switched off until there was room, and the files had arrived.
- A removed host that had restarted advised removing one of the others. It no longer does (`aRemovedHostDoesNotAdviseRemovingAnother`).

By reading: a hostile removed host sends only requests that any stranger may, and is told only the roster, which anyone may ask for. Whoever floods a removed host makes it pay the present hosts' price for them, so switch it off once it says that you can.
`whatTheyConfirmedUntilThenIsForwardedWithItsFiles` waits for the forwarding, which its forerunner did not, and is otherwise stricter. The lab's judge now excuses a subset of the losses that it did.

A third reader ran two more, once each, and found nothing:

- Two abandoned hosts took 30 tips with 1 MB of files each. They forwarded them in 54 s while another source wrote, and the desk showed each tip once. A flood that is large enough to matter has still only been read.
- A host ran the altered program, and was removed with `--force`, as was a journalist. It showed old answers, signed falsely and denied mail, with a restart before each. Sources with the old invitation reached only the remaining journalist, its receipt did not count, and an erased tip stayed erased. The altered program tells no lies while it forwards.
