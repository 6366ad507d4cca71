# An invitation that an old folder made after a removal still believed a roster from before it

    Findings: new
    Status: fixed
    Test: SpareFolderTest.noInvitationIsMadeThatWouldBelieveARosterFromBeforeAnOldCopysRemoval
    Found by: a model testing operators' and sources' tools, at f14d457b

**How it showed.** A copy of the folder that had missed a renewal removed Ben, published, and made a new invitation. With that, a host with an old disk still had a consenting source seal to him.

**Cause.** An invitation rules out only lower numbers. The main folder had signed one as high, without the removal.

**Fix.** While that is so, `publish` says to renew and publish again, and `invite` refuses.

| option that lost | why |
| --- | --- |
| `invite` signs the renewal itself | Whoever then forgot to publish would turn every source away |
| The invitation lists the removals | No released program could read it |

**What it costs.** One more trip with the file. An invitation that such a copy makes before it has published is still too weak, since it cannot know.
