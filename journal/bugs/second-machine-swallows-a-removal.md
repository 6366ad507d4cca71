# A member who missed a removal went on writing to the removed one

    Findings: new
    Status: fixed
    Test: GroupsTest.aMemberWhoNeverGotARemovalLearnsOfItFromTheFoundersNextText
    Found by: a model testing the clients, at ca6302b1

**How it showed.** A member read of a removal on his laptop. On his first machine he was then shown the founder's "We can talk now", and his answer reached the removed member. An expired list or a restored `chat.db` did the same.

**Cause.** A list is sent once, and nothing later depended on it.

**Fix.** Each text of the founder's carries her list, and removes whoever it lacks. Other members' texts do not, or any of them could remove the others.

**Cost.** A card for each member, in each of the founder's texts to a group. A machine that has heard nothing from the founder since cannot know, and the guide says so. Her files carry no list.
