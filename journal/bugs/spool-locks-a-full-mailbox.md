# A spool that no longer fitted on the disk kept its mailbox from being read

    Findings: new
    Status: fixed
    Test: none in the project; the tester's script passes
    Found by: a model testing the fixes to stored mail, at 75e72785

Another mailbox filled the disk while this one [spooled its new mail](large-file-refuses-mail-at-its-start.md), and all reading waits until that is copied. A file of zeros now keeps twice the spool's room meanwhile.
