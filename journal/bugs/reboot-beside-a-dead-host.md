# While one host is down, another's reboot closes the group

    Findings: K13
    Status: open
    Test: RestartTest.mailIsConfirmedAfterARebootToo, FewHostsTest.aTipIsConfirmedWhileOneHostIsDownAndAnotherHasRestarted (both expected to fail)
    Found by: a model reading b664abbb

It is what [the cure for a router's restart](restart-beside-a-dead-host.md) leaves. Mail is refused, explicitly, until the first host is back or replaced. Nothing is lost.
The same holds for a router's restart on macOS or Windows, in a container that gets a new `/dev/shm`, after an hour's absence, or if the other host dies in the seconds in which this one catches up.

After a crash of the machine no cure is known that keeps the store's other promises: [leases were tried](../decisions/resuming-a-run.md).
After an orderly shutdown the host could leave its checkpoint with the serving peer. That entry says what it would take.
