# A shared folder's pages arrived in the order 1, 10, 11, 2

    Status: fixed
    Test: SharedPathsTest.filesAreInTheOrderInWhichPeopleCount
    Found by: a model testing b664abbb

**How it showed.** Under neutral names, the numbers are all that is left of the order.

**Cause.** Paths were sorted by their bytes. Archives and letters each had an order of their own, which counted as people do.

**Fix.** All three use `FileNames.compare`.

**Cost.** An interrupted share whose order changes gets a new link.
