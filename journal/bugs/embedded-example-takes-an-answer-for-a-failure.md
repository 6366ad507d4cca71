# The embedding guide's program took an answer for a failure

    Status: fixed
    Test: EmbeddedRouterIT.theGuidesProgramRunsOutsideTheCheckoutInAnyLocale
    Found by: a model reading b664abbb

**The cause.** `Hello.java` printed "It failed." unless its first event was the receipt. The libraries' bots answer before they acknowledge.

**The cure.** It passes over messages until an outcome comes. Its test now answers first.
