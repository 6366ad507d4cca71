# A script was told "nothing was sent", and its text went later

    Findings: new
    Status: fixed
    Test: ChatTest.aScriptsMistakeSaysThatItsEarlierLinesStand
    Found by: a model testing the chat, at bac96f4a

**How it showed.** A script with a mistake in its third line was mended and run again, so its second line arrived twice.

**Cause.** The error spoke of its own line alone.

**Fix.** It adds that the lines before it were carried out, and how many messages wait. It cost nothing.
