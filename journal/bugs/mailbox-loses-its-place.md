# A mailbox lost its place at a restart

    Findings: new
    Status: fixed
    Test: RoleTest

**How it showed.** By reading, and then in the tests. A router [publishes three addresses](shared-memory-links-destinations.md). A mailbox that had been one of them stayed offline after a restart, which breaks promise 4.

**Cause.** Mailboxes are loaded in the background, so an application that had been refused before could take the place. And a mailbox that was refused had already made its file, and competed at the next start, in alphabetical order.

**Fix.** A mailbox reserves its place before its file is opened or made, and at a start before any socket is open.

**Cost.** A service in the configuration for which the mailboxes leave no place now stops the start, with the reason. Not run on real processes.
