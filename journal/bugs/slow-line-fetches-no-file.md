# On a line of 150 kbit/s a desk kept no byte of a file

    Findings: new
    Status: fixed
    Test: DownloadTest
    Found by: a model testing the newsroom as sources and journalists use it, at bac96f4a

**How it showed.** On real processes, with the desk's line shaped by `tc` and a queue of 1,000 packets, it had nothing of a 2.3 MB file after 260 s. The line had carried 4.8 MB.

**Causes.** A desk left a host whose chunk took over 10 s, though it was arriving. It also asked for eight chunks at once, so the first one's missing fragments waited behind the second until its time was up.

**Fix.** A host is left when nothing has come from it for 10 s, or a chunk has taken a minute. A download begins with one chunk, and asks for no more than have been arriving in 10 s.

| one run each | fetched |
| --- | --- |
| bac96f4a | nothing in 260 s |
| the first change alone | 0.26 MB in 260 s |
| both | 1.57 MB in 170 s, and nothing in the next 90 s |
| both, with a queue of 40 kB | all of it in 260 s |

**What is left.** In those 90 s the line's queue stood at 14 s. That was not traced. Earlier in the run, up to three fragments in four were repeats, so the streams' timers are the suspect.

**What it costs.** By reading, one more round trip each time that a download begins or changes hosts. It was not timed. A hostile host that sends a trickle holds a download for a minute, and not for 10 s.

**Run again** after [the transfers' fix](transfers-leave-a-slow-line-idle.md), once, with the queue of 1,000 packets: `desk list` had all 2.3 MB after 240 s, and the line had carried 4.0 MB. No chunk took over 45 s.
