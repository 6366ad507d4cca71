# A host could make a desk say that a reply was missing

    Findings: new
    Status: fixed
    Test: ConversationTest

**How it showed.** Found by the second reader of [the note of a missing reply](deleted-reply-leaves-no-gap.md), on real processes with one altered host, 2 times of 2. Nobody had answered a tip, and the desk said that a reply had been deleted. A journalist could then leave the source to a colleague who did not exist. That broke T54.

**Cause.** A visiting source names all their boxes to each host. An item must be signed with its box's key, but a tombstone need only match its own lock, so a host can make one for any box. Honest hosts take it too.

**Fix.** Half of a reply's delete token is now a MAC under its box's key, and a desk checks it. A deletion shows the host a real token, so a desk also passes over the token of a reply that it has. `aHostCannotMakeAReplySeemMissing` tries both, and failed before.

**What lost.** A signature in the tombstone would change what every host stores.

**Cost.** No layout has changed, but the published vector of a reply has. A reply that an older program sealed leaves no note. Against those who know the thread's keys, a reply's token has 128 bits, and not 256. They can still make a false note, as they could by writing a reply and deleting it.

**Rerun.** The same altered host, on real processes.

**Attacked.** A second reader ran the altered host again, and mixed this program with that of 7894c4fb, on real processes: old hosts, an old source, an old author, and old hosts, source and colleague together.
Each time the reply and its file were read, the source deleted it, and a later visit and a later desk did not get it. That desk had the note unless the author's program was old. By reading only: a tombstone needs only its lock, as before. Nothing was found.
