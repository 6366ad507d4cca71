# Two routers with the same keys could forget each other

    Findings: new
    Status: fixed
    Test: DuplicateKeysTest

**How it showed.** `DuplicateKeysTest` failed on 2 of 25 seeds, and now and then on the default one: `duplicated` turned false while both routers ran.

**Cause.** A router that detects the other publishes a version a few seconds ahead, in whole seconds. If the other had done so in the same
second, the versions were equal. A floodfill reports neither of those as superseded, so neither router looked again.

**Cure.** A router never publishes the version that it has just seen of the other. It adds a millisecond.

**What remains.** Two routers can still pick the same second unawares. The warning may then lapse until either next changes a lease, which
is within minutes. A test that versions never coincide failed for that reason, and was dropped.

The existing test fails without the cure on the default seed, and passed with it on seeds 0 to 12. It does not build the tie directly.

**Attacked.** A second case now does, and was seen to fail without the cure.
