# Lost files, and a source's full disk, were blamed on the hosts being down

    Findings: B15, K11
    Status: fixed
    Test: DeskSafetyTest, InboxTest

Files that every host had lost were blamed at each check on a deletion, or on a host that might be down. Now, if every host has answered,
and none has them whole or shows a tombstone, the desk stores one warning that names the thread, and the thread says it for good. It goes on
asking for them in silence. A stranger can cause the warning with a letter whose files were never sent, and it says so.

`RemoteAttachment.copy` took a failure of its output for one of a host, and tried the next. It now passes that failure on, and `tip replies`
says which file it cannot write.

The rest of K11 was a source who read "Sent" after the only copy of a file had gone. `SourceSession` now asks for the files' receipts again
before it says so.

The claims of the review's two stories about these reasons were checked again on real processes, and held. `verify/newsroom` was not run
again.

**Attacked.** Both faults had a twin on the desk. A disk that failed while files were being saved was blamed on a colleague or a host, and is now named (`aDesksFailingDisk…`). And a reply was called confirmed without asking for its files again after the letter, which can wait minutes
for a fetch. They are now asked for, and sent again if need be (`theFilesOfAReplyThatWereLost…`). Both tests failed. The source's side had [a third](source-not-told-of-lost-files.md).

A further reader read those cures, and found no fault in them.
