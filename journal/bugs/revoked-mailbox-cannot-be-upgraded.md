# A mailbox with many keys and a revoked token cannot be upgraded

    Findings: new
    Status: fixed
    Test: HardUpgradeTest.underARevokedToken
    Found by: a model testing b664abbb

**How it showed.** A mailbox had read 30,000 keyed messages, and had 20 unread. Its token was revoked. After the upgrade every `open` failed.

**Cause.** The converted keys used up what a revoked tenant may still write, and the next refusal ended the upgrade.

**Cure.** [As on full hosts](upgrade-locks-mail-on-full-hosts.md): a revoked token stores no new mail, and so none of the upgrade's facts.

**What it costs.** Such a mailbox converts its old records at every start.
