# `send` exited with 0 and sent nothing if its text began with -h

    Findings: new
    Status: fixed
    Test: HelpTest

**How it showed.** Found by a tester of the clients, on real processes. `hollowmere send ADDRESS "-have the documents"` printed the help, and `"-Very urgent"` the version. Both exited with 0, which should mean delivered.
The same held for any operand of any command, such as a file of `tip send` or `desk backup`.

**Cause.** picocli reads such a text as a cluster of short options. Once it has found `-h` or `-V`, it ignores what it cannot match.

**Fix.** `StrictHelp`, which all commands and the lab's use, refuses a request for help that comes with an operand or an unknown argument. The command exits with 2, and says to put `--` first.

**Not done.** Turning clusters off would not cover a text that is exactly `-h`. As in any program, an argument that is exactly an option, such as `--json`, is that option unless `--` comes before it.

**Cost.** `hollowmere send ADDRESS --help` no longer prints the help. It names the command that does.

**Rerun.** The tester's script: the three texts exit with 2, and one after `--` arrives.

**Attacked** by a second reader, on real processes: the tester's script, and a dash before `h` in an operand, in an option's value and before the address. None exited with 0 without doing its work. Nothing was found.
