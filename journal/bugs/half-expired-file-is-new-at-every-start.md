# An unfinished file was a new message in every run

    Status: fixed
    Test: ExpiredMailTest.oneThatMayYetBeWholeIsShownOnceToo

**Found by** a model testing b664abbb, on real processes.

**How it showed.** A file whose first parts had expired was given as new at each start, and ended each `--count 1`.

**Cause.** Its parts are not acknowledged, so they come again, and the last one marked the message as unread each time. So did a gap before it.

**Cure.** A part that is here already changes nothing, and nor does a gap that is known. It costs nothing.
