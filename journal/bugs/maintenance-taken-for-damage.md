# Another program's `VACUUM` or `ANALYZE` was taken for damage

    Findings: new
    Status: fixed
    Test: SalvageTest

**How it showed.** Found by the reader who attacked [the cure for wrong keys](wrong-key-erases-host.md), on real processes. After either command on a host's database, a desk warned although nothing was lost.
Unit tests showed the same of `ANALYZE` on a desk's own database.

**Cause.** The schema had to be the same list of commands. `VACUUM` puts tables before indexes, and `ANALYZE` adds tables. The file was then salvaged and reported as damaged.

**Fix.** The comparison ignores the order and SQLite's tables of statistics. Those are dropped once the file has passed, since they can hold samples of its keys.
`anOperatorsMaintenanceIsNotTakenForDamage` and `DamagedVaultTest.anotherProgramsStatisticsAreNotTakenForDamage` failed before.

**Cost.** One query at each opening.

**Rerun.** Both commands on a real host's and a real desk's database. The host kept its file, and the desk gave no warning.

**Attacked.** A second reader ran both commands on a real host, stopped and running, and on a real desk, with tips in between. Nothing was lost or called damaged, and a wiped host then copied everything.
After `auto_vacuum` was turned on, the desk warned at every command that it cannot overwrite what is deleted, which is true. No earlier test was changed.
