# An uplink that stalled made an unlisted router replace its holders

    Findings: new
    Status: fixed
    Test: HiddenServerTest

**How it showed.** Suspected by the author of [the cure for guards](stalled-uplink-draws-guards.md), and shown by its second reader, in virtual time only. Thirty stalls of 12 s gave a server 17 new holders among 48 relays. Each sees its address, and sees it restart.

**Cause.** A holder is given up if a dial fails while the router's own line works, and any packet that arrived counted as proof of that.

**Fix.** Only an answer counts. The same stalls bring four new holders, once, in the places of guards that were down.

**Cost.** A dead holder is kept until a review after which somebody answers within half a second. Not measured.
