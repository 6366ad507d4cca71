# An erased tip came back under one wrong clock

    Findings: new
    Status: fixed
    Test: HiddenTipsTest

**How it showed.** `lab newsroom --seed 30000228`. A desk erased a tip, which then expired while a host was down. That host came back while the network's time was far behind, and listed it. The desk showed it again, against T26 of [the promises](../../verify/promises/promises-newsroom.md).

**Cause.** A desk forgets an item once both clocks say that it has expired, and refuses it only while both say so. One clock can go back.

**Fix.** The desk keeps the latest expiry that it has forgotten. An item that expires no later, and that either clock calls expired, is left for another time. So nothing is dropped on one clock's word, and newer tips are read as before.

**Cost.** While a clock is wrong and a host lists such an item, the desk says that there may be more. A desk whose two clocks both go back can still be shown it.

**Rerun.** That seed. It was not run on real processes.

**Attacked.** By reading. An item is left only while one clock calls it expired, the cursor stays before it, and the desk says that there may be more, so a real tip is not lost. Nothing was found.
