# Mail was erased before its printed copy was on the disk

    Findings: new
    Status: fixed
    Test: ClientCommandsIT, CommandsIT

**How it showed.** Found by a tester of the clients, on real processes. `listen --mailbox >> file` printed ten confirmed messages, and the power was cut 8 s later. Neither the file nor the mailbox had any of them. `tip replies --delete >> file` lost a reply in the same way.

**Cause.** Both wrote to standard output without a sync, and then had the other copy erased, which is synced.

**Fix.** `listen` syncs standard output before each `ack`, and `tip replies --delete` after each reply. If the sync of a regular file fails, the command fails, and nothing more is erased.
A pipe hands the mail to another program, which alone can sync it. The help says so.

**Test.** Standard output is `/proc/self/comm`, a regular file that takes writes and fails syncs.

**Cost.** One sync for each message that goes to a file.

**Rerun.** The tester's power cuts, on ext4: all ten messages were in the file, and so was the reply, also in a file that the shell had just made. The file's folder is not synced, which ext4 does not need. No other file system was tried.

**Attacked** by a second reader, on real processes. `listen --mailbox` worked into a pipe, a named pipe, a terminal, a socket, `/dev/null`, a deleted file and a file in memory, and failed into `/dev/full`.
After a power cut, a file that had just been made held all ten messages, on ext4 and on an ext2 image, which has no journal. The reply of `tip replies --delete` was in its file after a cut too. Nothing was found.
