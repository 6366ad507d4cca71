# A narrow line may refuse every live address of a long list

    Findings: new
    Status: open
    Test: sim --explore --loads --seed 10048
    Found by: the search of loads

An application on 128 or 256 kbit/s writes to 12 live addresses among 1,000 or 3,000 offline ones. The line has time to look up 120 to 300 of them, and the rest get `no_capacity`. Often all 12 are among the rest.

Nothing that was accepted for a live address fails, so the five promises hold. The search counts it as a failure, since nothing was delivered.

[The decision](../decisions/one-admission.md#a-long-list-on-a-narrow-line) has what was tried, and the argument that no design passes by more than chance. No second reader has seen that yet.
