# `bench` runs its unlisted routers as listed ones, so it cannot judge promise 2 for them

    Status: open
    Test: none in the tree; `bench` on a scenario whose lines have the role `unlisted`
    Found by: a model that moved records to keepers

**How it showed.** `bench` reported 180 pairs of IP address and record among 24 real routers, where the simulator has none. With the role `client`, one run of 10 s had no pair, but all 41 of its messages were excused, which was not traced.

**Cause.** By reading, `--testnet` makes those routers listed (`Role.isListed`), and a listed relay's address is public. That has not been shown.

**Next.** Start them as unlisted, and run it again.
