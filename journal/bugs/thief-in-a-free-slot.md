# Stolen keys in a free slot raise no alarm, for any address

    Findings: new
    Status: fixed
    Test: SlotsTest

In `179b17f6`, an owner was warned when a thief put its keys online. A thief who now names a slot from 1 to 7 supersedes nothing, so the owner never looks. Senders take the slots in turn, so he gets half of the new streams, or seven eighths with seven slots.
The owner need not use slots. A mailbox cannot have one, but its thief can open the keys as a plain address.

**Shown** in virtual time, by `aRouterThatNamesNoSlotSharesTheAddressAsSlotZero` and `butWarnsThatItsKeysAreOnlineElsewhere`. The pages on slots admitted it, but the threat model still promised everyone the alarm. `hollowmere lookup` shows the thief's slot.

A cure: floodfills tell an owner of other slots, and one that has named none looks itself up, and warns. An operator who adds a second machine would then be warned until the first has a slot too, which the guide asks for anyway.
An owner with slots would have to say which are his.

**Fix.** That cure was built, and it restores the alarm of `179b17f6`. An owner who uses slots still gets none for a free one, which is among the known issues.
