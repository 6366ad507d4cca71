# Fuzzing started from one input of each corpus

    Findings: new
    Status: fixed
    Test: RunScriptTest
    Found by: a model reviewing changes that it had not written, on the way to 3fd9f7bd

**How it showed.** A new target with nine seeds began with `INITED ... corp: 1`, and reached 87 edges in 40 s. With all its seeds it began at 361.

**Cause.** `verify/fuzz/run` counted its files inside a redirection, which Bash expands in the child process. So every input was written to `kept-0`. `179b17f6` has the same line.
A run in a new work folder started almost from nothing, and `keep` would then have replaced the corpus with what that run found. `./check` was not affected: it reads the corpus itself.

**Fix.** The script counts in its own process.
