# No plan upgraded a released newsroom under kills

    Findings: K59
    Status: fixed
    Test: verify/harness/run newsroom upgrade --released LAUNCHER
    Found by: a model reading the project's documents and journal, at bac96f4a

**Fix.** The plan `upgrade` has a built 179b17f6 or bac96f4a make a newsroom with tips, files, a deletion and a backup. It then changes programs, kills a host eight times as it starts, and checks every letter.
It needs the old program, so it runs only when named, and costs `./check` nothing.

**What it does not cover.** Mail hosts: at ca6302b1 a tester's own script took 2,384 confirmed messages through a rolling upgrade from bac96f4a, with kills, and lost none.
The rest of K59 is limits that the changelog and the README state: routers of 179b17f6 need not talk to later ones, an import cannot be undone, and nothing has run on macOS.
