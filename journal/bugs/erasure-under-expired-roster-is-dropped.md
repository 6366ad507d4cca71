# A newcomer's deletion under an expired roster was never carried out

    Findings: new
    Status: fixed
    Test: DeletionTest
    Found by: a model testing the newsroom as sources and journalists use it, at bac96f4a

**How it showed.** He was told that a colleague's desk would erase the letters that he could not open. It did not, even after the renewal, and nobody was warned.

**Cause.** His desk sealed the request on a day for which no roster vouched. Hers passed it over until someone was hired or dismissed.

**Fix.** The request stays in the outbox while the roster has expired, so the desk goes on warning of an unconfirmed deletion. Letters that were passed over are tried again after a renewal too.

**What it costs.** A desk lists the hosts' logs from the start once after each renewal.
