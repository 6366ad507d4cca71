# An owner counted as published by acknowledgements for tomorrow's key

    Status: fixed
    Test: MidnightReadinessTest
    Found by: `sim --explore --ranges --seed 7001`, traced by a model testing b664abbb

Nine seconds before midnight, a restarted owner was `published` by three acknowledgements for the next day's key. Congestion had lost nearly all stores under the key that readers were using, and a lookup ended as `not_found`.

**The cause.** Around midnight an owner renews two keys, and an acknowledgement for either made it ready. **The cure.** Only the present day's counts. It costs nothing but the wait for that acknowledgement.
