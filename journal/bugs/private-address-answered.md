# A router answered a private address

    Findings: E12
    Status: fixed
    Test: StrangersLoadTest

**How it showed.** An initiation with the forged source 192.168.1.1:53 was answered, though the threat model says that nothing is sent to a private address.

**Cause.** Only dials asked the address policy. Responses, cookies and path challenges did not.

**Fix.** `Links` ignores every packet from an address that it may not dial.

**Cost.** A router cannot be reached through a proxy that rewrites sources to a private address, as rootless container engines and some NATs' hairpins do. Such a proxy already made all of its
neighbours look like one subnet. A testnet is not affected.

**Rerun.** The review's case, in virtual time.

**Attacked.** By reading: links ignore such a source before anything else, and `sendUnlinked` and dials ask the same policy. Nothing was found.
