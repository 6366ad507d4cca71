# A new member of a group wrote to someone who had left

    Status: fixed
    Test: CrossedChangesTest, MailboxBindingTest.aFetchIsAnsweredOnlyWhenAllThatIsStoredHasBeenShown
    Found by: a model reading the known issues of b664abbb

**How it showed.** Cem left before he had fetched the list that added Dan, and told those whom he knew of. Or Ada added Dan before she had fetched Cem's leaving. Dan then wrote to Cem until Ada's chat next ran.

**The cause.** Each acted on what they had read, though the other's change was waiting at their own hosts. A script could end without reading it, and a leaver who did read it told nobody.

**The cure.** [Each stores their change, and then reads all their mail](../decisions/crossed-changes-of-members.md). Whoever finds the other's tells the newcomer.

**What it costs.** A script that leaves a group, or adds to one, ends a round trip later, and only after its backlog. `/forget` of that group waits for that too. The chat's file has version 7, and the socket has `fetch`.

**What is left.** [A change may expire unread](change-of-members-expires-unread.md). And no design closes the time between the leaving and the first word of it that the newcomer can fetch.
