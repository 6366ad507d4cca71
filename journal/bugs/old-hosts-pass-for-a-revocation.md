# Hosts of an earlier release pass for a revoked token

    Findings: new
    Status: fixed
    Test: RoomStoriesTest.hostsThatAllowNoListingAreNotTakenForARevocation
    Found by: a model testing b664abbb

**How it showed.** A user upgraded before the hosts' operator had. `open` said that the token had been revoked.

**Cause.** An old host answers a listing of several boxes with `NOT_ALLOWED`, which the router always took for a revocation.

**Cure.** A revocation keeps nobody from reading. So that answer to a read now says that the hosts run another version, and what to do. It costs nothing.
