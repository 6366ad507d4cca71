# With a full quota, an old list of members that came again removed a member for good

    Findings: new
    Status: fixed
    Test: ChatTest.norDoesItLetARepeatedListRemoveAMemberWhoJoinedLater
    Found by: a model reviewing changes that it had not written, on the way to 3fd9f7bd

[A message that there is no room to file still removes members](strangers-quota-and-groups.md). That also held for one that had been filed, and came again because its ack was lost.
It removed whoever had joined since. The newer list was skipped as a repeat, so that member silently got no more of one's words.

**Fix.** A message that has been filed removes nobody.
