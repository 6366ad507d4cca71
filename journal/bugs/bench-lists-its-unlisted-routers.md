# `bench` ran its unlisted routers as listed ones, so it could not judge promise 2 for them

    Status: fixed
    Test: BenchIT.noRelayHoldsAnUnlistedRoutersAddressBesideItsRecord
    Found by: a model that moved records to keepers

**How it showed.** `bench` reported 180 pairs of IP address and record among 24 real routers, where the simulator has none.

**Cause.** On a testnet every router but a client is listed, and a listed relay's address is public. The judge took them for unlisted. A short run also has all of its messages excused, since their routers started less than a minute before.

**Fix.** The harness tells the daemon to run as an unlisted router does on a real network. The same 20 routers break `linkage` without that, and keep it with it.
