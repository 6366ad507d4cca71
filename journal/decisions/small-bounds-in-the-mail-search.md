# The mail search draws tiny bounds

**The problem.** 52,000 real sends under faults lost nothing, and so did the search. Yet a model testing b664abbb found nine bugs, each where a cache, a page or an hour is outgrown. A story of 150 steps outgrows none.

**What was built.** Thirteen caches, pages and periods come from `Platform.bound`, which gives the usual value outside the lab. In a small story three in four are tiny, as FoundationDB's knobs are. Passing a record of limits down was the other way, and would have touched every constructor between.
The story's reader uses labels again, and the story ends without faults. Files have stories of their own, with floors and salvages, since the model of hosted mail knows no loss. The sweeper, the planner and a file assert what the models prove.

**Does it find them?** Each cure was taken out in turn.

| bug | found by | in |
| --- | --- | --- |
| label-used-again-loses-answer | small stories | 1 of 12 seeds |
| unseen-mail-fills-the-quota | small stories | 2 of 12 |
| empty-mailbox-stays-full | small stories | 37 of 37 |
| acked-mail-comes-again-empty | stories of files, by the new assertion | 27 of 40 |
| salvage-shows-no-gap | stories of files | 5 of 40 |
| salvage-shows-empty-messages | stories of files | 15 of 40 |

The other three need a real disk, a record's real limit, or the socket.

**Wrong guesses.** Tiny bounds alone showed neither of the first two in the first 400 s of seeds, since few connections last. So each small story now ends with one that asks many questions, and goes through an outage.
Losing a record at random showed no erased message in 40 stories, since few acks are of a part that is still unread. Half of the losses now take a section's newest record. Both changes were made knowing the bugs, so the table overstates what the search would find of others.

**Since.** 500 seeds at ddc8b6ed6 had four failures, all of [readers that outbid each other](../bugs/readers-outbid-each-other.md). Stories can now have hosts with small disks or quotas, and can begin with b664abbb or 4498513b and end with small bounds.
Fifty that b664abbb began were ended with the usual bounds, and none failed. Four more are kept as tests, with kills, small bounds and small hosts.

**Not done.** Hosts have their usual caches and pages. Only the tests' seeds have been run with small hosts, and no wide search since that cure.
