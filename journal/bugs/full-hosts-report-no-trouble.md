# Full hosts refuse all mail, and report no trouble

    Findings: new
    Status: fixed
    Test: FullHostsTest.aFullHostSaysThatItIsInTrouble
    Found by: a model testing b664abbb

**How it showed.** All three hosts were full, by their disks or their quota. `status` exited with 0, and warned only as it does at 75%.

**Cause.** A full host was not among the troubles.

**Cure.** A mail host has the warning `FULL`, from the test that refuses mail, and is then in trouble. Its share of room now counts only what mail may use.

**What it costs.** It says so up to 1 MiB early, while short mail still fits. A newsroom's host has no such warning yet.
