# A full quota for strangers hid a member's removal, and a block lifted the quota

    Findings: new
    Status: fixed
    Test: ChatTest.aFullQuotaDoesNotKeepARemovedMemberAmongTheRecipients, ChatTest.norCanAGroupsFounderByBeingBlocked
    Found by: a model reviewing changes that it had not written, on the way to 3fd9f7bd

Two [fixes to the chat](../reviews/second-reading-of-drops-and-chat.md) each undid the other, for a group whose founder one has neither named nor written to.

- Once strangers' mail had filled its quota, the founder's new list waited at the hosts, and one's words still went to the removed member. That member has the card, and so could fill the quota.
- A blocked sender passed the quota, since its mail is discarded. But its lists of members are kept, so a blocked founder could fill the disk with them.

**Fix.** The quota holds for blocked strangers too, whose mail beyond it is discarded. A message that is not filed still removes members, which takes no room.
Filing the waiting list would not do: the next answer would name it as seen, and its sender would take all earlier mail for received.

**Cost.** A `leave` that had to wait takes effect, but is never shown.
