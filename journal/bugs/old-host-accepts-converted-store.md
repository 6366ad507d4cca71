# The old program ran an upgraded host as an empty one

    Findings: new
    Status: fixed
    Test: MigrationTest
    Found by: a model testing the operator's tools, at bac96f4a

The guide to upgrading says that an old program refuses a converted file. Hosts that went back to 179b17f6 ran with no mail and no warning.

**Cause.** The import left no `host.db`, so the old program made one.

**Fix.** It leaves an empty one of a later version. Hosts that were converted earlier get it at their next start.

**Cost.** 4 KiB. bac96f4a refuses such a folder too.
