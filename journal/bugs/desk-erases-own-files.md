# A desk erased the journalist's own files in a folder called `attachments`

    Findings: new
    Status: fixed
    Test: DeskRecoveryTest

**How it showed.** Found by a tester of the operator's tools, on real processes, 4 times of 4. `desk init` or `desk restore` was given a folder that already had an `attachments` subfolder. The next unlock deleted every file there, and said nothing. A folder there locked the desk.

**Cause.** At each unlock the desk removed whatever no letter named, under any name. [The cure for a backup in its folder](desk-erases-own-backups.md) had only refused to write a backup there.

**Fix.** It removes only names of its own form: 64 hexadecimal digits, with the endings that a download or a restore gives them. `soAreTheirOwnFilesAmongItsAttachments` fails without that, and the tester's script now keeps every file.

**Cost.** None. A file that someone names in that form is still taken for the desk's.

**Attacked.** A second reader ran the tester's script again, and every file stayed. By reading, nothing else in `attachments` is erased or backed up under a name of another form.
