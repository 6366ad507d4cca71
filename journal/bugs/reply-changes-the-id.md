# A reply did not always bear its request's id

    Findings: new
    Status: fixed
    Test: JsonTest

**How it showed.** Found by a tester of the router, on real processes. A request whose `id` was 2^63 or more was refused with `"id": null`, so a client that draws unsigned 64-bit ids would wait for ever. `[1,null]` came back as `[1]`.

**Cause.** `Json` read every whole number as a long, and dropped every null. It also rounded a long fraction.

**Fix.** An `id` keeps its nulls and the digits of its numbers. A number that is too large for another field is refused under the request's id, with that field's hint. The page on the socket now states the parser's bounds, and that of a numeric label.

**Rerun.** The tester's six ids came back unchanged. Eight of the nine cases in `JsonTest` fail without the cure. It costs nothing.

**Attacked** by a second reader, on a real router, with eleven ids: 1,000 digits, `1E400`, `1.50` within nested nulls, and an unpaired surrogate among them. Each came back with its value, except one of 1,001 digits, which was refused as documented. `-0` comes back as `0`.
