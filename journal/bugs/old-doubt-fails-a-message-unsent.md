# A message to a slot failed with `timeout` before it was sent

    Findings: new
    Status: fixed
    Test: SlotsTest.anOldDoubtFailsNoMessageUntried
    Found by: a model testing the core, at bac96f4a

**How it showed.** Under faults, some messages to an address with slots timed out after 0.00 s. They were not matched to faults, and no run on real processes showed it on a slot that had come back.

**Cause.** A slot stayed in doubt until it was heard. Once its streams with messages had failed nothing tried it, and an idle stream's next message failed on that old evidence.

**Fix.** A doubt ends when no stream has tried the slot for 5 s. Within those 5 s a message still fails at once.

**Cost.** If the slot is still dead, that message fails after the usual patience.
