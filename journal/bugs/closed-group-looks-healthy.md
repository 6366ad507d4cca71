# The last host of a closed group says that all is well

    Findings: new
    Status: fixed
    Test: MailHostsIT, PageTest.aHostThatCannotTakeMailIsAProblemOfItsRouter
    Found by: a model reviewing 4498513b

With two of three mail hosts stopped, the third's console said "Your router is healthy", `status` exited with 0, and no metric concerned mail hosts. Its only warning said that a restart *would* close the group.

**Cause.** A host did not count how many others serve, and the console and the metrics were never told of hosts' warnings.

**Cure.** A serving host that hears no other serve warns that the group is closed. One value, `HostHealth`, feeds `status`, its exit status, the console and the metrics, for mail hosts and newsroom hosts alike.
