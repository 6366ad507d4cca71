# Without a UTF-8 locale, texts were destroyed and passphrases lost their secret

    Findings: H3, B5
    Status: fixed
    Test: LocaleIT

**How it showed.** Under `LANG=C`, or a locale that is not installed, `send` and `tip send` delivered U+FFFD in place of every byte that is not ASCII, and reported success. `listen` and `tip replies` printed question marks,
and then deleted the message. A desk with a Cyrillic passphrase opened with any other of the same word lengths.

**Cause.** The JVM decodes arguments, the environment and the terminal by the locale, and replaces what it cannot read. It encodes its output by the locale too.

**Fix.**
- Both launchers set `LC_ALL=C.UTF-8` if the locale's character set is ASCII, or if any part of the locale is missing. One missing part, such as an `LC_TIME` that SSH has passed on, puts the JVM in the C locale while `locale charmap` still prints UTF-8. A working locale such as Latin-1 is left alone.
- Output is always UTF-8.
- `Decoding` refuses any argument or secret with U+FFFD in it, which covers `--name` and file names, and a message on standard input that is not UTF-8.
- A desk that is locked with a misread passphrase says so when it is given the true one. `desk repair-passphrase` asks twice, and wraps the desk's key anew.
  That is not done unasked, because a typing mistake with the same word lengths would become the passphrase.

**What cannot be undone.** A backup from before the repair still opens with the weak passphrase, and holds the same key. The command says to destroy those.

**Cost.** One more short process at each start. A terminal that is not UTF-8 shows other alphabets wrongly. A wrong passphrase that is not ASCII takes three key derivations to refuse.

**Rerun.** The test, through the checkout's launcher, and the review's `no_locale` and `names_and_alphabets` on real processes. A terminal's prompt was not tried.

**Attacked.** A second reader ran the launcher with `LC_ALL=POSIX`, `LC_CTYPE=UTF-8`, an empty `LANG`, and a `LANG` or `LC_TIME` that is not installed. Cyrillic arrived whole each time, bytes that are not UTF-8 were refused, and a text that begins with @ is not taken for a file.
