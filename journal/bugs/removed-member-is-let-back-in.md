# A founder's restored chat put a removed member back, by itself

    Findings: new
    Status: fixed
    Test: GroupsTest.norDoesItBringBackARemovedMemberWhenAnotherLeaves
    Found by: a model testing the clients, at ca6302b1

**How it showed.** A founder removed a member, and later restored an older `chat.db`. Another member left. She only read her mail, and everyone's next message reached the removed one.

**Cause.** [The cure for leavers](leaver-stays-in-the-group.md) had the founder's chat send its whole list again, unasked. A list from a restored file must count, or that founder could remove nobody.

**Fix.** The founder passes on the leaving itself, which can only remove. Lists are sent by `/group` alone. Not sending a list when the leaver names an unknown one would have missed a leaver who was behind too.

**Left.** The restored file still lists the removed member, as `/contacts` shows, until the founder gives `/group` again. That member is also told of the leaving.
