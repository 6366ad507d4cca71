# A desk with four silent guards waited a day

    Findings: new
    Status: fixed
    Test: SilentGuardsTest

**How it showed.** The four guards of a client-only router accepted every build and dropped every cell. After a restart its destination was not ready in 45 s, and would not have been for a day. That broke promise 4 for `--client`, and kept a desk from its tips.

**Cause.** [The cure for herding](herding-to-new-guards.md) took the two reserves from sources and desks alike. The reason holds only for a source, which would draw its reserves anew at each start.

**Fix.** A router that starts with saved guards has the reserves. They are saved too, so they are two more draws in all. In its first run a desk is like a source, and its next start has them.

**Cost.** Whoever can make a desk's four guards fail gets the two draws that it gets from any other router. Six silent guards still take a day: without some such limit, an attacker has guards drawn until one is its own. Run in virtual time only.

**Attacked.** By reading only. The reserves are saved with the other guards, so restarts bring no further draws, and a source has no saved guards. No way was found.
