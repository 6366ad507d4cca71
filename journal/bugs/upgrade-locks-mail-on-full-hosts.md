# The upgrade uses up the reserve of full hosts, and the mailbox never opens

    Findings: new
    Status: fixed
    Test: HardUpgradeTest.onFullHostsWhoseReserveItLeavesForReading, itsKeysCountWhileTheyCannotBeWrittenAndAfterwards
    Found by: a model testing b664abbb

**How it showed.** Unread keyed mail had filled the hosts' disks. After the upgrade from 4498513b, every `open` got `storage` or `no_capacity`.

**Cause.** The upgrade wrote a pick for every keyed letter at once, into the room for reading, and failed when that was refused.

**Cure.** The upgrade writes only where new mail could be stored. If that is refused, the run keeps the converted facts in its index, the old records stay, and the next start tries again. Only skips, which are few, may use the reserve. A mark keeps the time of the first try, so that no later one takes new mail for old.

**What it costs.** Until the hosts have room, each start converts again, and fetches the unread mail twice. Hosts of b664abbb ignore the credential that asks for this, so upgrade them first.
