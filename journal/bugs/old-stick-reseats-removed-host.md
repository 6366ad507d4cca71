# An old copy of a newsroom's folder gave a removed host its seat back

    Findings: new
    Status: fixed
    Test: MigrationTest.anOldCopyThatIsMigratedLaterSeatsNoHostThatWasRemoved
    Found by: a model testing the operator's tools, at bac96f4a

A host was removed under 179b17f6. After the upgrade, a copy of the folder from before that was migrated and published. `publish` said that nothing was published, but the removed host served again.

**Cause.** `publish` gave the hosts every seating without formers, before it had checked the founding. And `add-host` had reused the removed host's number, so the two tied, and the addresses decided.

**Fix.** Once the hosts have a roster, the founding is checked first, and the hosts of an unpublished migration count for nothing. Keys that such a folder makes name no other host. Every replacement outranks every migrated seating, and `migrate` carries the highest number over. See [the decision](../decisions/who-holds-a-seat.md).

**Cost.** One more read of the roster, in the first `publish` of a second migration.

**A second reader took the fixes out.** The test fails without both the rank and the check of the founding, but passes without either alone. No test shows that `status` and `publish` fail on a conflict; only runs on real processes did.
