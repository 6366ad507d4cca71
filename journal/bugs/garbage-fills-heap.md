# Garbage filled the larger heap

    Findings: new
    Status: fixed
    Test: HeapTrimmerTest

**How it showed.** The check of the promises broke R48: beside six applications that never read, a router took 455 MiB, where the guide says about 300 MB. Only some 130 MB were in use.

**Cause.** [The sum of the bounds](sum-of-bounds.md) raised the largest heap from 192 to 448 MB. The serial collector grows the heap rather than collect old garbage, and the router forced a collection only every two minutes. The old limit had hidden that.

**Fix.** `HeapTrimmer` collects within 200 ms once the heap is over 192 MB and has grown by a quarter.

**Cost.** One more wake-up a second in a quiet router. With every budget full, what is in use can still pass 300 MB. That is the price of the larger heap, and the guide says so.

**Rerun.** The same plan and seed (`verify/promises/router/record applications --seed 7101`) peaked at 233 MiB.

**Attacked.** By reading only. Above 192 MB nothing spaces the forced collections but the look every 200 ms, and they stop the router. A load that keeps regrowing the heap by a quarter could cause several a second. That was not measured.

**The test was seen to fail** without the collection above 192 MB, and without the condition of growth. It passed with a look every second, because its garbage happened to reach the limit on a full second. A second rate now fails then. That the daemon starts the trimmer is checked only by R48.
