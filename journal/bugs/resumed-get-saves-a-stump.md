# A `get` that was resumed after an upgrade saved a stump as a whole file

    Status: fixed
    Test: ShareTest.whatAnEarlierRunLeftUnderAnotherNameIsNotSaved
    Found by: a model trying to break the fixes to files, at d288b41b

**How it showed.** b664abbb had left part of a file under its cut name. The new `get` fetched it again under the whole name, and then saved both. No release had this.

**Cause.** [Long names now keep their middle](long-names-lose-their-middle.md), and everything in the work folder was moved out at the end, listed or not.

**Fix.** A download first deletes whatever is not at one of its manifest's places.

**Cost.** Such a file is fetched again from its start.
