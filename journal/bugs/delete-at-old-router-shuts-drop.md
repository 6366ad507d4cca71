# Deleting a mailbox at one router left its drop shut at another

    Findings: new
    Status: fixed
    Test: MailSearchTest
    Found by: a model testing stored mail, at bac96f4a

A later `open` at the other gave a `drop` whose letters failed with `not_found`.

**Cause.** A run remembered that it had registered the drop.

**Fix.** It registers again for each reader, and at each poll of five minutes: one short write. Deleting still shuts the drop until then, and erases the keys. There is no request that only takes a mailbox off one router.
