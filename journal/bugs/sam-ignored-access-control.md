# SAM said OK to access control, and then served anyone

    Findings: new
    Status: fixed
    Test: SamSessionTest

**How it showed.** A session with `i2cp.leaseSetAuthType=2` and `i2cp.enableAccessList=true` got `RESULT=OK`, and a visitor without a key was served.

**Cause.** All of I2P's router options were ignored, so that none could shorten a tunnel. That is right for tuning, and wrong for an option that promises to keep someone out.

**Fix.** `SESSION CREATE` and `SESSION ADD` fail if an option asks for an access list, a blacklist, an encrypted or blinded lease set, a secret or a list of clients. Their switched-off forms, which libraries send by default, pass.

**What lost.** Enforcing the plain access list would be easy, but encrypted lease sets need a new record, and offering half would invite the same mistake. `i2cp.dontPublishLeaseSet` [is honoured](sam-publishes-against-its-option.md).
