# Whoever has most work or most subnets wins a flood

    Findings: K51
    Status: no fix is possible
    Test: FloodTest, PowDifficultyTest and SyncFloodTest show how far the defences go
    Found by: a model reading the documents and the journal, at bac96f4a

Every refusal here is explicit, as promises 1 and 5 ask.

With no central authority, identities cost nothing (Douceur, "The Sybil Attack"), and promise 2 keeps a relay from knowing who owns a tunnel. So what is scarce can be shared only by something else that is scarce. Here that is subnets or work, and whoever has most of it gets most.

| limit | why no setting mends it | the feature that would raise the price |
| --- | --- | --- |
| A graphics card outbids honest senders | The effort is an auction, so a higher one costs both sides alike. Honest senders [already work as fast as is safe](work-shows-shared-cores.md) | Work that needs memory, and is still cheap to check, such as Tor's Equi-X. The newsroom's Argon2id costs as much to check as one try, so wrong proofs would be a flood themselves |
| One home line fills a network of a hundred with tunnels | An idle tunnel looks like an honest one, and promise 5 forbids ending it. A smaller share for each subnet would also be all that each of a few honest neighbours had | Work for each build while a relay is nearly full |
| Eight subnets silence a floodfill, and sixteen keep routers from starting | Smaller shares only raise those numbers, and slow each honest subnet that has many routers | Work for long answers under load |

**A second model, reading it at 15300e78, agrees.** Each attacker here does only what as many honest users would do, with as many subnets or as much work. The features would raise his price, and he would still win once he paid it. The home line is a measure of bandwidth: to fill a relay he must reach it from four subnets.

**Read again, by a model that wrote none of it.** The verdict holds for who wins, and says nothing of the price. One home line and eight subnets are cheap because builds and long answers need no work, which the table's features would change. They are not built.
