# On a starved machine an outcome can come after its 60 s

    Findings: K23
    Status: open
    Test: LateRouterTest, for what is cured; ./hollowmere bench scenarios/rehearsal.json shows the rest, on real machines only
    Found by: a model rehearsing the run of 40,000

**How it showed.** [Two rehearsals](../measurements/rehearsal-with-hot-addresses.md) of 6,400 routers had 16 late outcomes and one. The 16 were on one router of a machine that was starting all its routers. The one came after 60.1 s, while its host withheld 62 to 71% of the time.
[Earlier ones](../measurements/large-table-rehearsal.md) had 943 and 13. That breaks promise 1.

**Cause.** Not traced. A router gives up 8 s early, and up to 25 s early while its turns are late. One that is in time, and then gets almost no CPU for longer than that, cannot say so. No margin covers every such stop, but a router that merely crawls should be in time.

**To try.** Keep the late router's turns from a rehearsal, to tell a stop from a crawl. A test of a stop would assert what no program can do, so there is none.

[The third rehearsal](../measurements/rehearsal-with-hot-addresses.md#the-third) had no late outcome in 4 million messages. Its hosts withheld less, and nothing had been changed for this.
