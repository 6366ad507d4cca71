# A burst of connections to one name was told that the router was not ready

    Findings: new
    Status: fixed
    Test: AliasTest.aCrowdThatAsksForOneNameSharesItsLookup
    Found by: a model testing the connectors, at bac96f4a

**How it showed.** Of 200 connections at once to a `.b32.i2p` name that was not cached, 72 got `not_ready`.

**Cause.** The limit of 128 counted callers, though they share one lookup. It was there for datagrams, which wait with their data.

**Fix.** The limit counts names, and says `no_capacity`. A session's datagrams have their own limit of 128.

**Cost.** Up to 8,192 callbacks for each destination while lookups last.
