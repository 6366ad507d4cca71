# SAM publishes a session that asked not to be

    Findings: new
    Status: fixed
    Test: SamSessionTest.aSessionThatAsksNotToBePublishedCanCallButCannotBeFound
    Found by: a model reviewing 4498513b

`i2cp.dontPublishLeaseSet=true` was ignored, so anyone who had seen the session's address could watch it come and go. It is now opened unpublished, with no alias.

In I2P a peer that has been called can also call back. Here it cannot: it can only answer on the stream that was opened to it.
