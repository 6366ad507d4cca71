# The fixes outside mail and cleaning, tried as a user

By a model that wrote none of them, at `4856a077`, on real processes in namespaces of its own. Each was tried once, unless it says otherwise.

It found three bugs, all fixed: [a dragged path](../bugs/dragged-path-is-sent-as-a-text.md), [other spellings of a phrase](../bugs/phrase-passes-in-other-spellings.md) and [a refused bridge](../bugs/refused-bridge-is-restarted.md).

| what | what held |
| --- | --- |
| a bridge's card, in Chromium | No UDP socket was opened after swapped fields, a cut invitation, a wrapped and quoted card, Back, a folded section, or leaving the newsroom. Nor by a desk after a wrong passphrase, or after a backup and a restore |
| the same, in Firefox | A typing mistake, Back, Forward, and a reload 0.1 s after the last key kept the card. A reload in the same instant lost it, and showed the field empty |
| drafts | They outlasted an immediate reload in both browsers, a refusal, and a text that was too long |
| the chat's file | One of `4498513b`, with 8 MB, was killed ten times while it was being encrypted. Each time the history was the same, and no file had its texts afterwards. A wrong, empty or missing passphrase was refused |
| dragged paths | Eight odd names in six spellings. A ninth, which ends in a space, was refused in one of them |
| `keys export`, SAM, crashes | No bare key unasked. `dontPublishLeaseSet` hid a session of each of three styles. `SIGSEGV` and `SIGABRT` left no file |
| a relay beside a hidden router | Refused beside four kinds, as root and as another user |
| a relay with three addresses | Joined at each, over IPv4 and IPv6, and after one was taken away |
| a line that drops packets over 1,200 bytes | `send`, then `status`, and `tip send` named it. The warning went when the line was mended |
| five locales, no home, `variants` of four files | No wrong result. TOML with CR alone, a fence or a no-break space is refused |
| closed groups | Mail's showed in `status`, the console and the metrics after about 60 s, and a newsroom's in `status`. A bridge gave no false alarm in 60 looks |
| both .deb files | Unpacked, not installed. No link or anchor is dead. The relay's ran a newsroom's hosts |

## Still weak

- The router of a mailbox whose group is closed says nothing. With `listen` attached, its `status` had no warning for three minutes. Only the hosts tell.
- On a line with a small MTU, `status` has no warning until a message has been tried. At 576 bytes `tip send` says only that the network cannot be reached.
- `./check` hands an unknown argument to Maven. With `--help` it runs the harness, and says that the unit tests have passed.
