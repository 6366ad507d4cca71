# Deleting a reply made an older tip look like the last word

    Findings: new
    Status: fixed
    Test: SendingAgainTest

**How it showed.** Suspected by the author of [the cure that it escapes](resumed-tip-not-last-word.md), and shown by its second reader on real processes. "Yes" with a file was stored, and its program killed. The source read the next question, deleted it,
and sent "Yes" with the file again. They were told that it had already arrived, and the thread ended with the question.

**Cause.** Only the reply showed that something followed the tip.

**Fix.** Before such a reply is deleted, every host is given the notice of the tip's note: a tombstone that erases nothing. A tip with that notice is not offered again, so a new letter links to its files, and a desk shows the two as one.
`alsoIfTheSourceHasDeletedThatAnswer` failed before.

**An option that lost.** Deleting the note itself is simpler. But a source who was only resuming would upload the files again, and be shown twice, against T22.

**Cost.** One more tombstone when such a reply is deleted, and one more request when a stored tip is resumed. Hosts need no change.

**Rerun.** The same story, on real processes.

**Attacked.** Another reader reran the story on real processes, and it held. Deleting during an upload, and a second kill after the notice, were only read. Nothing was found.
