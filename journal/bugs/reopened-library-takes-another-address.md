# A library went on under a new address when its router had lost its disk

    Status: fixed
    Test: LibrariesIT.aNameWhoseKeysAreLostTakesNoNewOnesAndGoesOnOnceTheyAreImported, LibrariesIT.aMailboxIsNotOpenedForAnotherAddressAndSaysWhetherItIsPublished, SendsAndRequestsIT.aNameIsOpenedAgainOnlyWithItsAddressAndNoMorePublicThanItWas
    Found by: a model testing ddc8b6ed

A router came back with an empty disk. The library opened its name again, got new keys, and said nothing. [Its resends](library-resend-is-shown-twice.md) came from the new address, so 49 messages were shown twice, and `keys import` was refused because of the new keys.

**The cause.** A repeated `open` was the same request as the first, which makes keys.

**The cure.** `open` takes the `address` that the name must have. If it has other keys or none, the router writes nothing, and answers `wrong_keys`. The libraries log that once, and try on until the keys are imported.
Comparing the reply would have come too late, with the keys made. Ending with an error lost too: a supervisor would start the program again, and that first `open` makes keys.

**The same mistake elsewhere.** By reading, a router with imported keys would have published a mailbox that was reached only by its drop, if the program had left `publish` out. The reply to `open` now says whether a mailbox is published, and the libraries repeat a `false`.
Java's `Client` and the web's module never open again.

**The cost.** Two fields and an error code on the socket. A program that is started anew on the empty disk still gets new keys, as at any first use.
