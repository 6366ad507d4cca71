# Commands that hold keys can dump core

    Findings: new
    Status: fixed
    Test: BadInputIT.aCrashWritesNoMemoryToTheDisk
    Found by: a model reviewing 4498513b

Only `tip`, `desk` and `browse` forbade core dumps, and only `tip` the JVM's crash report. Every command now does both. The launchers also empty `coredump_filter`, since the kernel ignores the limit when `core_pattern` is a pipe.

`PR_SET_DUMPABLE` was not taken: it makes the process's files in `/proc` root's, and the lab reads those.
