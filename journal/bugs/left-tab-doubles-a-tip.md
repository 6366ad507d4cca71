# A source who left the tab before "Sent" doubled their tip

    Status: fixed
    Test: LeftTabTest; web/check leaving

**Found by** a model testing b664abbb, in Chromium.

**How it showed.** A source reloaded the page while it said "Sending", came back with the phrase, and sent the same again. The desk had two tips, with files and without.
If they left a moment earlier, the page counted the message as arrived, and yet told them to write it again.

**Cause.** What makes a repeat recognisable was given up before the source had been told. With files, the page deleted the note before it showed the receipt, though `tip send` did not.
Without files there was nothing to give up: [that was accepted](doubled-tip.md), because an error tells the source that the tip may have arrived. A reload tells them nothing.

**Cure.**

- The page shows the receipt first. The program goes on only when the page has been visible with it for a second, so a tab that is frozen or in the background keeps the note.
- A tip without files gets a *receipt mark* at that point. The next tip says in its `seen` if the last one had none, and a desk shows two such tips with equal words as one, with how often it was sent. It keeps both.
- A later visit says that the message has arrived, if two hosts confirm it. For a text alone [it also says which](lost-tip-is-said-to-have-arrived.md).

| option that lost, for a text alone | why |
| --- | --- |
| A note before it, with a tag of the text, as files have | Two more round trips before every tip, and the phrase could test guesses at the words while the note lasts |
| The desk joins any equal texts | A source who answers "yes" twice means both |

**What the mark then showed.** A host with an old disk listed it to a journalist who had left, and so gave him the box of a provisional tip. The tombstone of a note had always done the same.
Such a host now lists no tombstones to desks either, until it has copied from one that serves. `RemovedJournalistTest` caught it.

**What it costs.** A second, and two round trips, after each receipt, while the page says to keep it open. One more tombstone on the hosts for each text, which counts towards the hourly rise of their price.
If a tab is closed while it is in the background, the phrase opens that tip's files for up to four days. If a mark cannot be stored, or an earlier version sent the tip, the same words once more are shown as a repeat.
