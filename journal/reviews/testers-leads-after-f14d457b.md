# What testers checked after f14d457b, and their leads

All were models that wrote none of the code, on real processes. Three tested f14d457b and found 31 bugs. Three then tried the fixes to mail, hosts and files, and found nine more, four of them caused by those fixes. One tried those to the core, and has only leads.
[Earlier leads](testers-leads-after-ca6302b1.md) stand unless a bug's entry says otherwise.

## What held

- At f14d457b, 72,675 sends to mailboxes under 55 faults: none was lost, damaged or reordered. Five showings broke a rule, all with two readers at once.
- After most fixes to mail, 18,167 sends under 13 faults and five replacements of hosts broke no rule.
- Under faults, 12,857 plain messages kept promise 1, and 1,201 lookups were fresh. Routers delivered within 2.7 s of their own line's return.

**No tester has tried** the fixes for those last nine bugs.

## Leads

By reading, unless a row says that it was seen. None has been traced.

| area | lead |
| --- | --- |
| mail, loss | A chosen copy that a note covers, with no record that detaches it, is hidden and then erased. A backup that moves before the real file may reach that |
| | A repeat in the drop can prolong a key after a new message has used it again, on days 9 to 32. That message may be erased without an ack |
| mail | Salvage that loses a key may show its repeat with no data. A move that is resumed in a later hour counts its keys twice. `Mailbox.warmUp` is not tried again after a failure |
| | `MailPolicy.leastBurdens` may be fixed near zero while a host catches up. `StreamMarks` forgets beyond 4,096 streams |
| sources | Setting the date forward ends the gap between visits, and forgets the witnesses |
| seats | A retired host that is seized later cannot be named, and is still copied from. A backup of the mail folder issues a dead token for a name that was revoked since |
| | Seen once: with the later of two twins stopped, the earlier was still ousted after 150 s. Seen: a second `migrate` undoes an old version's unpublished `remove-host` |
| upgrades | Seen once: after a `replace-host`, the desks and `tip` of bac96f4a are refused |
| downloads | Seen once each: resets after a gap of 30 s with a new NAT mapping, and just after a site's line fell to a quarter |
| | Seen in two tries of six since the limit for each peer: a page beside the visitor's own downloads took 23 to 32 s, against 8 |
| few relays | [The larger quota may starve a light user](../bugs/few-relays-refuse-with-room-to-spare.md) |
