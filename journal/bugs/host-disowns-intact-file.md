# One failed look at a file made a host disown it for good

    Findings: new
    Status: fixed
    Test: DamagedHostTest

**How it showed.** A host started once while a `stat` failed, or before the volume of its files was mounted. It then said that it had no chunks of a file that was intact on its disk. If the other host was gone, or had started the same way, no desk could get that file.
Found by a tester of the operator's tools, on real processes.

**Cause.** Any error counted as absence, and nothing ever raised the count of chunks from what was in the file.

**Fix.** Only a file that does not exist counts as lost. The scrubber counts each next chunk that the file has and that matches the manifest, after syncing it, and gives the item a new place in the log.

**A sibling.** All chunks after a damaged one were forgotten too, so two hosts with different damaged chunks could not mend each other. A host now looks for the following chunks whenever a peer has given it one.

**Cost.** One more read for each chunk that is copied between hosts. A volume that is mounted under a running host is noticed at its next start or daily pass.

**Rerun.** All three stories, on real processes.

**Attacked.** The failed `stat` and the volume that both hosts lacked pass on real processes. By reading, a chunk is regained only if it matches the manifest and is synced, and a volume that is mounted under a running host delays files but erases none. Nothing was found.
