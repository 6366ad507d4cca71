# `--client` turned client-only mode off

    Findings: H7
    Status: fixed
    Test: FlagTwiceTest

**How it showed.** With `client = true` in the file, `router --config FILE --client` started a full relay with a lasting identity. The other flags were inverted too.

**Cause.** picocli sets a flag to the opposite of its default, and `ConfigDefaults` makes the file's value the default.

**Fix.** Each flag has a fallback value of `true`. The test takes its flags from the command's model, so it covers any that is added later.

**Cost.** None.

**Rerun.** The test, which parses the real command line. It failed for all four flags before.
