# The newsroom's guide had its hosts set the package's network file aside

    Status: fixed
    Test: none: a guide and a line in the log
    Found by: a model trying to break the fixes to files, at d288b41b

**How it showed.** It told every host to put one card in `/etc/hollowmere/bootstrap`. [Such a card now replaces the network file](service-dials-cards-it-was-not-given.md), and nothing said so.

**Cause.** The relay's guide had the condition, and this one did not.

**Fix.** The guide has it, the changelog has the step, and such a router warns at its start.

**Cost.** A host that followed the old guide hears of no new edition until its list is emptied.
