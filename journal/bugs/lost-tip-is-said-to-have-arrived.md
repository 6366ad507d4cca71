# A source was told that their last message had arrived, when it had not

    Status: fixed
    Test: LeftTabTest.aTextThatHasArrivedIsNotCalledTheSourcesLast

**Found by** a model that was attacking [the cure of a doubled tip](left-tab-doubles-a-tip.md), in Chromium, before that was released.

**How it showed.** One text arrived without its receipt mark. A second was left before any host had it. The next visit said "Your last message has arrived. Do not send it again."

**Cause.** The last tip that the hosts have was called the source's last. A text that never arrived leaves no trace.

**Cure.** The sentence gives that tip's number, says that a later one may not have arrived, and advises sending again if in doubt. That is safe either way, since a desk shows a repeat of that tip once.
It goes as soon as another message is begun. A tip with files has a note from its start, so each gets a sentence of its own.
