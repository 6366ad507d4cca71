# Every guide, followed by a newcomer

*2027-01-08, on a fresh clone of `a77a9fe6`. One reader, a model that had not seen the project.*

**Problem.** `GuidesIT` runs four of the 17 guides, and one step of a fifth. No test runs the rest as they are written.

**Method.** Real processes on two cores, one run each. The blocks of a guide that has its own testnet were cut out and run in a network namespace. The other guides shared one network:
30 namespaces with public-looking addresses in different /16s and no way out, without `--testnet`, from the tarball and the .deb. `ssh` was a script that enters a namespace.

| guide | what was run | result |
| --- | --- | --- |
| README | `demo --once`, `packaging/build`, with no `JAVA_HOME` at first | Works |
| start-a-network | Every block, with 12 servers, and with 6. Six on IPv6, by hand | Works. `status` failed some 25 times while twelve tarballs made their caches; the guide now warns. Its rule for under eight servers dated from before dial-backs, was not needed, and is gone |
| run-a-relay | The .deb, the settings, `status`, the metrics, `card`, completion, removal | Works. The heap of a fast relay was wrong |
| run-mail-hosts | `found`, `token`, `status`, `replace`, `revoke`, two lost disks and `accept-loss` | Works. It named neither the token's file nor `--bootstrap`. **A sender to a revoked drop was told to wait for its owner's router** (`ErrorHintsTest`) |
| let-a-device-sleep | All steps. Mail while asleep, a send that waits, `wake` | Works |
| run-a-bridge | Steps 1 to 5 behind nginx with TLS and `--address`; obfs4 | Works. The secret path and a missing one gave the same bytes |
| use-a-bridge | The three commands, cards pasted in the page, a web proxy with a password, obfs4, `testnet up --bridge` | **`tip --bridge` and `desk --bridge` were refused as unknown options.** They work now, and `DocumentedCommandsTest` looks up the options of every command line in the docs |
| upgrade-a-network | From `179b17f6`, on a testnet of 12 | **Step 3 could never end.** See [the upgrades](upgrades-by-hand.md) |
| get-the-program | Both packages, with and without a list; the launcher; no list, and a short one | Works |
| set-up-a-newsroom | The trial. Then for real: `page`, the notice, the metrics, `renew`, a removal, a replacement, a seizure, two lost disks, `fetch` | Works. `fetch` saves elsewhere than it said |
| write-to-a-newsroom | In Chromium, behind the bridge, with its wait (200 s): a picture, and a return for the reply. `tip send` in a script | Works |
| answer-sources | `init`; in Chromium unlock, read, save, reply, lock; `backup`, `restore`, `recover`, `--invitation`, `delete` | Works |
| chat | The trial, and a group | Works |
| host-a-site | Every block; nginx on a Unix socket with the PROXY protocol | Works |
| host-a-private-site | Every block; `browse --invitation`, whose visitor had the address that `keys readers` shows | Works. **`serve` suggested a command with no invitation** (`ServeCommandTest`) |
| host-a-chat-room-or-forum | Every block | Works. `serve chat:6667` suggested port 80 (the same test) |
| host-a-site-on-several-machines | Every block | Works, `east` and `west` in turn |
| write-an-application | Every block | Works |

At `50aeddb2`, with new packages, three were run again and worked: start-a-network with six servers, the private site, and the site on several machines.

**Not run.**

- Anything under systemd, which the machine lacks. The relay's `ExecStart` was run as its user, and `systemd-analyze verify` passes that unit. Its sandbox and the bridge's unit are untried.
- A browser on a screen: Chromium was headless, and `browse` as root refuses, with the reason. The desk's search, stars and bulk deletion were left to their tests.
- Windows, macOS, ARM and `--jdk`; DNS in `bridge card`; the notice by SMTP (a script wrote it to a file); nginx's `$proxy_protocol_tlv_0xE0`, since Debian's is 1.22; `mvn install`; the whole `./check`.

## Input as people save it

Contact cards, bridges' cards, journalists' cards, chat cards, tokens and both kinds of invitation were each given in 16 other forms: CRLF, CR, blank lines, a byte-order mark, UTF-16, wrapped at 72 columns,
in quotes or brackets, with a capital, in capitals, with a full stop, with invisible characters, cut short, under a heading, as RTF, and empty. The configuration file had 13.
Each gave the clean file's result, or a refusal that names the cause, but for these, which are mended (`PastedInputTest`):

- A contact card that e-mail had wrapped was "truncated", and one with a capital was refused. Every other kind took both.
- `newsroom invite --routers` with an empty file silently wrote an invitation with no routers.

`add-journalist` takes only the card itself, and says so if it is given a file's name.

## The docs against the code

Scripts checked every link, anchor, class, method, option and quoted label in the docs. The guides, the protocol and the threat model were read beside a list of the code's numeric constants, and the commands' help.
The architecture's three journeys were checked by each class's header and the classes that it names, and `StreamConnection.advance` was read. **Rules that have no constant, and measured figures, were not checked.**

| said | the code |
| --- | --- |
| A garlic counter may be 4,096 behind | 7,168 |
| A record's effort is at most 20 | 28 |
| A fast relay's heap is 4 GB | 6 GiB |
| Rosters of versions 2 to 5 are migrated, with an odd origin | Also version 1, whose origin is even if `15ca741` signed it |
| Bridges and the chat have test vectors | They have none |
| `HostSync` signs fetch marks; a drop's classes are all in `daemon.mail` | `Retention` does; three are in `store` |
| A relay is promoted only while there are under 12 floodfills (the example configuration) | Also by lot |
| With two hosts nobody can write while one is down (`newsroom`'s own message) | A source can, after a warning |

The glossary had none of the store's terms, and one rule for tunnels began "So does" after the wrong neighbour.
