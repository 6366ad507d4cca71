# A stranger could take the name of a chat's group

    Findings: new
    Status: fixed
    Test: ChatTest.aStrangerCannotTakeAGroupsName, GroupsTest.aGroupIsNotFoundedUnseenUnderTheIdOfAnUnfinishedFile, leavingAStrangersGroupDoesNotLiftTheirQuota
    Found by: a model testing the chat, at bac96f4a

A group was filed under its founder's choice of name, if that was free. A stranger who founded `#desk` first got that name, the real group became `#desk-2`, and `/to #desk` wrote to the stranger.
If the list had the id of an unfinished file, it took effect and was never shown.

**Fix.** A group whose founder has no name is filed as `#stranger-3`, and counts against the strangers' quota, which leaving it no longer lifts. `/rename` changes that. A first fix called it `#stranger-2.desk`, of which the stranger still chose half.
A post that takes another's id is discarded before it has any effect.

**Cost.** A script that writes to a stranger's group must rename it first. Someone whom one has named can still take a free name.
