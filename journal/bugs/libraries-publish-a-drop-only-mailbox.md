# The libraries published a mailbox that was to be reached only by its drop

    Status: fixed
    Test: LibrariesIT.aMailboxThatIsReachedOnlyByItsDropStaysSoWhenItIsOpenedAgain
    Found by: a model reading b664abbb

A mailbox was opened with `publish=False`, and later with `mailbox=True`, as the guide says. From then on `lookup` found its address, so its senders could see when its owner was online.

**The cause.** Python and Node sent `"publish": true` for every name. To the router that is an order, which it saves, and only a missing field means "as before". Java left the field out.

**The cure.** For a mailbox they send the field only if the caller gave it. Node also took a name of `null` for a name, and so published a throwaway.

**The cost.** None. A mailbox that was published in this way stays so until it is opened with `publish=False` once more.
