# Packaged documents have dead links, and no list of licences

    Findings: new
    Status: fixed
    Test: OperatingIT
    Found by: a model reviewing 4498513b

99 of 409 links led to the journal or the code, which packages lack. They now become that path in the source, and the README, the changelog and the security policy ship too. `docs/third-party.md` lists each library with its licence, and the test fails for a jar that it lacks.
