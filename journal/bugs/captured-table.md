# Three lying floodfills captured a router's table for good

    Findings: F5
    Status: fixed
    Test: CapturedTableTest

Three floodfills each said that they were the only three. They captured 3 of 10 restarts. A router that could reach only them for two minutes still knew no others an hour later.

**The cause.** A router saved every relay that any list named, so the liars filled the honest subnets with dead contacts, and were then the only peers that answered. And it stayed captured because it
asked nobody outside its table while those in it answered, and checked any addition with the table itself.

**The fix.** Only relays that two lists name are saved, and [two subnets must agree](one-contact-card.md) at a start. A router that is not a floodfill now and then asks a peer outside its table: a saved or bootstrap peer,
or a floodfill that it removed. What that adds is checked with others of those, and not with the table. Taking a former floodfill back for answering a ping, as the review suggested, would have let one that
was removed for marking come back.

**The cost.** One more question a minute in a network of under 24 subnets of floodfills, if the router knows peers outside its table, and one in 15 minutes otherwise.

**What is left.** During the block the router is captured, and says that it is ready. It cannot tell a block from the death of all other floodfills, after which it must go on working. The threat model says so.

**What was run.** Both tests failed before and pass now. `sim --explore`, 200 seeds from 77000000: none failed. The attack was not run on real processes.

**Attacked.** The new question to a peer outside the table took that peer's word alone if the other such peers were dead. [That is mended](late-marks.md).
