# `--client` turned client-only mode off

    Findings: H7
    Status: fixed
    Test: FlagTwiceTest

**How it showed.** With `client = true` in the file, `router --config FILE --client` started a full relay with a lasting identity. The other flags were inverted too.

**Cause.** picocli sets a flag to the opposite of its default, and `ConfigDefaults` makes the file's value the default.

**Fix.** Each flag has a fallback value of `true`. The test takes its flags from the command's model, so it covers any that is added later.

**Cost.** None.

**Rerun.** The test, which parses the real command line. It failed for all four flags before.

**Attacked.** A second reader looked for other flags and for other ways in which the file could override an argument, by reading, and found none. The test now lists the flags from the command itself.
