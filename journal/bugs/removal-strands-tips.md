# Removing a journalist stranded the tips that only their desk could open

    Findings: new
    Status: fixed
    Test: RemovedJournalistTest

**How it showed.** The only journalist's laptop was stolen, and she was removed, as the guides say. Her restored desk was refused by the hosts, and her new one could not open the waiting tip, which would have expired unread. A plain handover to a newcomer did the same.
Found by a tester of the operator's tools, on real processes.

**Cause.** The right to list letters and the keys to open them were in different desks, and nothing brought them together.

**Fix.** `desk recover FOLDER` lets a desk that is in the roster read the hosts' logs again, with the keys of a removed desk as well as its own. It derives those that a backup lacks, and keeps none.
The tips come into its own inbox, so it can answer them. It fails unless every host was read to the end. `remove-journalist`, the removed desk's refusal and the warning of unopened messages all name it.

**Options that lost.** Letting a removed desk list earlier letters would give them to the thief. Adding the old card again would seal new tips to the thief.
Having `publish` wait until nothing is unfetched would delay an urgent removal, which any stranger's junk could then hold up, and a tip could still arrive between the check and the removal.

**Cost.** One more command, which someone must run before the tips expire, with both passphrases on one computer. No format or message changes.

**Rerun.** Both stories, on real processes, with `desk recover` added.

**Attacked.** On real processes, a newcomer recovered a tip with its file from a restored backup. The removed desk was refused, and its folder got nothing. But `recover` [followed links](recover-follows-links.md), and [skipped what an earlier version had passed over](recover-skips-earlier-items.md). Both are mended.
