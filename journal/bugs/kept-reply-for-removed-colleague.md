# A kept reply was sent after a colleague who could open it had been removed

    Findings: new
    Status: fixed
    Test: DeskSafetyTest

A reply that two hosts had not confirmed was offered again at each check, as it had been sealed. So a colleague who had been removed
meanwhile could open it, with the help of a host.

The outbox now records each reply's readers. If one has left the roster, the desk only asks for receipts. Without two, it gives the reply
up, and [says so](kept-reply-dropped.md). It is not sealed again, since it may have arrived. The cost is that its author may have to write
it again. The outbox's record has changed within the desk's new version. It was not run on a real network.

**Attacked.** By reading only. A silent host counts as a missing receipt, so a reply that both hosts have can be given up. The desk then says only that the source may not have had it, which is true. I found no silent loss.
