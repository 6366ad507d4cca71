# An outage of 3 s at one slot fails its uploads

    Findings: new
    Status: fixed
    Test: SlotsTest
    Found by: a model testing b664abbb

**How it showed.** Four uploads went to an address with two slots, and one router's line was down for 3 s. 7 of 8 such outages ended that slot's streams with `timeout`. With that router alone, none did.

**The cause.** Streams gave up on a slot after 1 s of doubt while memory for messages was short, so that a dead slot would keep none from the live ones. But any few uploads make it short, though nobody is kept from sending.

**The cure.** They are that impatient only once some stream has been unable to send anything for 2 s, for want of that memory. On real processes, none of four outages failed a message.

**What it costs.** While a dead slot's streams hold 4 to 6 MiB, those to the live slots send one message at a time. That can now last for the 15 s of the usual patience.
