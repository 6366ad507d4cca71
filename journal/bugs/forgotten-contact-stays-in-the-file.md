# A forgotten contact stayed in the chat's file

    Status: fixed
    Test: ForgettingTest; LockedFilesTest.whoeverB664abbbForgotIsTakenOutOfItsLists

**Found by** a model testing b664abbb, on real processes.

**How it showed.** `/forget` said "Erased", but the whole card was still in an old list of a group's members. Once the card was added again, `/history` named that person.

**Cause.** `/forget` knew only the address book. There were four more copies: lists of members, the list that a founder attaches to each text, a leaving that was passed on, and the key of a group, which begins with its founder's address.

**Cure.** `Mentions` takes everyone out of those who is not in the address book. It runs at each `/forget`, and once at the upgrade, for those whom earlier versions forgot. A list keeps only how many it has lost.
A founder's record of what was stored for a former member goes too. Before, it kept that member's card as a stranger's.

**What it costs.** `/forget` reads every stored list. Someone who is blocked, is still in a group, has founded one that is here, or has words in one, stays as a stranger, and `/forget` says so.
While a group is here, it keeps a hash of each invitation that a member ended. With the passphrase, that can confirm a guess at such a member's address.
