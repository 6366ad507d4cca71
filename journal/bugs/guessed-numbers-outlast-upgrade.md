# A folder that had adopted under an earlier program still removed the wrong host

    Findings: new
    Status: fixed
    Test: AdministrationTest

**How it showed.** Found by a tester of [the cure for the hosts' numbers](adopt-renumbers-hosts.md), with the real commands. A spare adopted hosts 4 and 5 under 550eb3a8, which called them 3 and 4.
After the upgrade, `remove-host 4` removed host 5. That broke T36 and T38. If the spare adopted after the upgrade, it did not.

**Cause.** The guessed numbers are in the names of the files `host-N.address`, and were believed like signed ones.

**Fix.** `adopt` now writes `host-N.adopted`. An older file stands for host 201 − N, which no key is given, and `show` says that its number is not known.

**Cost.** A right guess is lost too. The guide says how to name such a host.

**Rerun.** That case: the command now says that there is no host 4. `aNumberThatAnEarlierProgramGaveAnAdoptedHostIsNotBelieved` failed before.

**Attacked.** With the real commands, a spare adopted hosts 4 and 5 under 550eb3a8, and was upgraded. It refused to remove hosts 3, 4 and 5. It then adopted a host 6 under its signed number, removed it, added a host 201 and removed host 198.
The first folder adopted the result, and kept the right machines. No hosts ran. Going back to the earlier program, and clashes among the made-up numbers, were only read. Nothing was found.
