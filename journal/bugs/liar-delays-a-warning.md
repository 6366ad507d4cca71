# A desk dated a break wrongly, after a liar had delayed its warning

    Findings: new
    Status: fixed
    Test: hollowmere lab newsroom --seed 5200029, and 5200186 and 5200288
    Found by: the newsroom's fault search, at 9300dcf1

**How it showed.** A desk said that there had been a break "since its last full check". The break was real, and older than that check.

**Cause.** At the check one honest host told of the break, and a liar denied it. To a desk that looks exactly like a liar who invents one, so it is silent. When the liar admits it, or is replaced, two hosts agree.

**What cannot work.** Warning on one host's word lets a liar raise it at will. Ignoring breaks from before the last check lets a liar hide a real loss for good. So the warning must come late.

**Fix.** The sentence no longer dates the break. The search's judge had asked for the impossible: it now counts from the last full check that warned, or that met no liar. That is looser beside a liar. It is stricter for a desk with no such check, which was not judged at all.

3,000 new seeds from 6100000 then broke no rule.
