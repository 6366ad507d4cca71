# One flipped bit on one of two hosts had the other erase its sound copy of a tip

    Findings: new
    Status: fixed
    Test: SalvageTest.whatDamageHasTakenDoesNotPassForErased
    Found by: a model testing operators' tools, at ca6302b1

**How it showed.** An overdue tip, which only a removed journalist had fetched, was on both hosts. They lost power, and one came back with that row damaged. Afterwards neither had it.

**Cause.** [A disk that has served with a letter's mark, and lacks the letter, has erased it](two-restarts-revive-a-deleted-tip.md). A salvage kept the mark, and the label that says "has served".

**The root**, which [two](accept-loss-forgets-the-third-host.md) [others](drained-host-has-the-only-files.md) share: a lack shows an erasure only if nothing can have lost the record. Damage and an accepted loss both can.

**Fix.** A salvaged disk is labelled as one whose loss was accepted, in the same write. Its lack says nothing until it has served again, with three seats too.

Erasing only on a record of the erasure lost. Such records would have to last as long as any backup, and hosts of bac96f4a have none, so every older backup would revive deleted tips.

**What it costs.** If one disk is damaged while another is old, a deleted tip with no mark of a present journalist is kept.
