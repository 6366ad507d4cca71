# A bridge's path answered unlike a missing page, and passed the site's rules on addresses

    Findings: new
    Status: fixed
    Test: BridgeIT, for a user's try; the comparison of other requests is not in the project
    Found by: a model attacking the fixes, at 4a8a884f

**Cause.** [To keep users out of its log](stopped-bridge-logs-its-users.md), nginx passed every refused request to itself, with the caller's method, query and headers.

**Fix.** It does so only for a request that looks like a user's, and then sends nothing of it but the host's name. All others are rewritten as before. Whoever knows the path can still see the missing page as the server's own address gets it.
