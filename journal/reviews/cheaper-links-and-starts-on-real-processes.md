# The cheaper links, renewals and starts, used on real processes

By a model that wrote none of the changes after `fe39cb7e`. Two networks mostly shared four cores. Only the harness's plans had delay on their links.

**No message or byte was lost, altered or repeated, and none of the five promises was broken. On narrow relays, a review's script still counts hung connections.**

| run | commit | what it carried | result |
| --- | --- | --- | --- |
| Messages of up to 1 MiB, a site by its short name, and `share` and `get`, while relays were killed, paused, cut off and lossy. Seeds 28106 and 28109 | `d7dd9fb4`, `d7b0d096` | 1,439 messages of 250 MiB, 306 visits, and nine shares of over 25 MiB with one end killed or paused | All arrived, byte for byte |
| In the same runs, four of 14 relays died after 40 or 70 s of silence | before and after the rarer renewals | 16 messages each | All arrived, in at most 7.2 s before and 4.0 s after |
| An address's router was cut off or paused for 6 to 14 s, while strangers wrote | `31431912`, `d7b0d096` | 81 first messages each | All arrived, in at most 5.5 and 6.9 s |
| `load-faults.py all 28108 200` | `31431912` | 222,879 messages, 2,269 connections by SOCKS and SAM, and 38 faults | Held |
| `load-faults.py all 28115 120 4000`, twice: the second time to log each read | `baf916df`, `cd45070c` | About 65,000 messages and 1,500 connections each, on relays of 4 Mbit/s | **R52 was broken 41 and 14 times**: see below. All else held |
| `router nat`, `router defaults` and `audit short`, seeds 280112 to 280114 | `baf916df` | 17,890 accepted messages, 1,667 lookups and 22 restarts | Kept. The slowest restart took 25.9 s |
| Python and Node, live and by mailboxes, under faults | `baf916df` | 6,321 messages and requests | Held |
| `load-relay-records.py` | `baf916df` | 72 secrets, sought in 20 relays and a bridge | None was found |
| Floodfills' `relay_records`, polled through a `--client`'s first start | `31431912`, `baf916df` | One run each | Before, two cards had its link beside its record. Afterwards none had |
| `load-upgrade.py --kill`, from `4498513b` | `31431912`, `d7b0d096` | Mailboxes, chats, a newsroom and invitations | All opened whole. **In the first run, one resend failed openly** just after its mailbox's router had restarted, which the script counts as wrong. It keeps no reason, and a second run that would have printed one had no such failure |
| 30 odd configuration files | `31431912`, `baf916df` | | The same first words from the old reader and the new |
| [Mail](mail-and-the-page-under-bad-disks-and-liars.md) again, seed 28117, and the chat, seed 28116 | `cd45070c` | 11,184 sends and 1,033 texts | Held. Each of 31 overtaken texts had `written_before` |
| The page again | `cd45070c` | A tip of 4 MB across a killed host, a mute bridge and a freeze | It arrived once |

**Hung connections.** In the logged run no connection stood still for over 111 s, where the script allows 200, and none that sent both ways at once was counted.
But ten downloads of 2 MB had not ended when the script did, almost five minutes after its load had stopped. They were 78 to 98% done, and still moving.
So the script's own rule fails, and so does the last condition of [the rule proposed in its place](changed-tests-after-4498513b.md#from-353d3c74-and-then-from-fe39cb7e).

**One lead was not followed.** A card that held a site's blinded key also had the four bytes of that site's IP address in its live heap. Four bytes can match by chance.

Not tried: a hidden server's first start by `relay_records`, since under `--testnet` it relays. Nor `browse`, sleeping routers, a surge, starved cores, or more than 26 routers outside the harness.

**A last round** at `2a8bcd4d` had 133,632 messages, 1,354 connections and 5,924 sends of mail. All promises held.
