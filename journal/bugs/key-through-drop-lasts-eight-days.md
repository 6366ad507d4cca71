# A key that came both by address and by drop lasted only eight days

    Findings: new
    Status: fixed
    Test: DropStoriesTest.aKeyThatCameBothWaysLastsAsLongAsTheDropsDo
    Found by: a model testing stored mail, at f14d457b

**Cause.** A key had the life of the one copy that was acknowledged. The drop's copy was erased with no record of its own, so its resend was shown ten days later.

**Fix.** The first such copy in the drop gets its own record, for one more write. Later repeats still do not prolong the key.
