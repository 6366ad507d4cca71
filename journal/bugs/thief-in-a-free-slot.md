# Stolen keys in a free slot raise no alarm, for any address

    Findings: K22, C22
    Status: fixed
    Test: SlotsTest

In `179b17f6`, an owner was warned when a thief put its keys online. A thief who now names a slot from 1 to 7 supersedes nothing, so the owner never looks. Senders take the slots in turn, so he gets half of the new streams, or seven eighths with seven slots.
The owner need not use slots. A mailbox cannot have one, but its thief can open the keys as a plain address.

**Shown** in virtual time, by `aRouterThatNamesNoSlotSharesTheAddressAsSlotZero` and `butWarnsThatItsKeysAreOnlineElsewhere`. The pages on slots admitted it, but the threat model still promised everyone the alarm. `hollowmere lookup` shows the thief's slot.

A cure: floodfills tell an owner of other slots, and one that has named none looks itself up, and warns. An operator who adds a second machine would then be warned until the first has a slot too, which the guide asks for anyway.
An owner with slots would have to say which are his.

**Fix.** That cure was built, and it restores the alarm of `179b17f6`.

**An owner who uses slots** still had none. He now says how many are his (`--slot 0/2`), and each of his routers looks the address up in the others every 45 s (`anOwnerWithSlotsIsWarnedOfOneThatIsNotHis`).
A router that is given no count warns of every other slot, so the default is the safe one. The alarm has a field of its own in `status`, since programs may act on `duplicated`.
Trusting the slots that are seen at a start lost: a thief who is there already would never be reported. A hint from floodfills lost too, since they would have to be told which slots are the owner's.
The cost is one lookup that finds nothing, every 45 s, for each slot.
