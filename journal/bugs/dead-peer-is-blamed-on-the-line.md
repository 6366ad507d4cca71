# A wait for a dead peer was put down to our own line

    Status: fixed
    Test: StreamAdmissionTest.aStreamThatWaitsForItsPeersRecordIsNotSaidToWaitForOurLine; MailHostsIT
    Found by: MailHostsIT, in one of three whole checks

**How it showed.** With two of three mail hosts dead, a restarted router said that the way to them was congested, and told its operator to send less. `status` gave `held_back_by` as `line` on an idle line.

**Cause.** A stream takes no further message while one has waited a second to leave, and that was always counted against our own tunnels. But it may be waiting for its peer's record, or first answer. The test failed only if a call to a dead host was held back in the five seconds before the mailbox gave its reason. The rule is in b664abbb too; the account for the whole line, which was suspected, had no part in it.

**Fix.** It counts against our own tunnels only while they have a standing queue, and otherwise against the peer.
