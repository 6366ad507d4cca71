# A deleted thread's unsent files came back

    Findings: new
    Status: fixed
    Test: DeskSafetyTest

**How it showed.** Suspected by a tester of the clients, from the code, and shown by the test. A journalist attached a file to a reply, and deleted the thread without sending it. When the source wrote again, the file was attached to the next reply.
Its cleaned copy was kept meanwhile.

**Cause.** `DeskPages` kept each thread's page, with its attachments and any draft that the disk had refused, until the desk was locked.

**Fix.** Deleting a thread closes its page.

**Cost.** Deleting a thread also cancels a reply that is being sent in it.

**Rerun.** The test, which uses the real pages.

**Attacked.** On real processes, in Chromium: a thread with a draft and an attached file was deleted, and came back with neither, and a reply could be sent in it. Deleting during a send was only read. Nothing was found.
