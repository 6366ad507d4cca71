# A refused `open` left a mailbox that kept a working one offline

    Findings: new
    Status: fixed
    Test: MailboxesTest

**How it showed.** On real processes, with default options. 62 throwaways had used up the router's tunnels, and `open` of a new mailbox got `no_capacity`. After a clean restart that mailbox was online, in one of the three places for addresses, and one with confirmed mail was not.

**Cause.** A place for the address was reserved before the file was made, but the tunnels were asked for only after it.

**Fix.** A mailbox opens its destinations first, and touches its files only once it has them. A token is saved only after its hosts have answered. Nothing is reserved any more.

`aMailboxThatIsRefusedForLackOfTunnelsLeavesNothing` and `aMailboxWhoseHostsDoNotAnswerIsRefusedAndLeavesNothing` are the tests.
