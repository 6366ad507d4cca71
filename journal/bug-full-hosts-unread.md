# Hosts that could not write could not be read

    Findings: G9
    Status: fixed
    Test: HiddenTipsTest

Each week a desk offers one new prekey, and a check failed if no host stored it. So with full or read-only hosts it fetched nothing, and
said that none could be reached.

The check now goes on, and warns that no host has stored the desk's newest keys. It cost nothing.
