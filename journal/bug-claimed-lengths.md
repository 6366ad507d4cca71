# Lengths that junk claimed kept real files from a desk

    Findings: G12
    Status: fixed
    Test: HiddenTipsTest

`FileFetcher` reserved room for every link by the length that its letter claimed, and many letters can claim any length for one tiny item. A
real file then got "this computer's disk is too full".

Nothing is reserved now. Before each round of each item, the desk checks that the rest of that item fits. The cost is that on a nearly full
disk several large downloads may each be left partial, where fewer would have been begun. The desk warns of that as before.

It was not run on a real network, and nor was the review's case.
