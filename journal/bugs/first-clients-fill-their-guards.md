# A crowd of clients that started with a new network filled its few guards, and kept them

    Findings: K17, K71
    Status: fixed
    Test: FirstClientsTest

**How it showed.** In the first run of [`million`](../measurements/million.md) with 5,200 routers, 87% of builds were refused, and 1,297 messages timed out. Clients that started while only the floodfills were listed drew those as guards,
and would leave one that refused only after a day.

At first the scenario was changed, and not the router: "Let a scenario's devices join a network that has formed" moved the clients' start. That is undone, so they start in the first two seconds again.

**Fix.** [A guard that was drawn in a network's first two minutes is dropped](../decisions/guards-of-a-new-network.md) once twice as many relays are listed. One honest floodfill's date shows that a network is older, so withholding lists causes no draw.

**What is left.** A client keeps its guards if it drew them in a network that had been small for over two minutes, however much that grows later. If they are all full, it has two reserves from its next start, and new guards after a day.
