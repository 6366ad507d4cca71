# A stranger could take the name of a chat's group

    Findings: new
    Status: fixed
    Test: ChatTest.aStrangerCannotTakeAGroupsName

A group was filed under its founder's choice of name, if that was free. A stranger who founded `#desk` first got that name, the real group became `#desk-2`, and `/to #desk` wrote to the stranger.

**Fix.** A group whose founder has no name is filed as `#stranger-2.desk`. `/rename` changes that. Someone whom one has named can still take a free name.
