# A host that was stopped logged that it could not use its mail

    Findings: new
    Status: fixed
    Test: StoreHostTest
    Found by: a model testing upgrades, at f14d457b

**How it showed.** Once, after SIGTERM. Nothing was lost.

**Cause.** The stop closed the disk and cancelled what the upkeep was waiting for. Any failure with the disk closed was taken for the disk's.

**Fix.** Upkeep ends in silence once the host is closed. It costs nothing.
