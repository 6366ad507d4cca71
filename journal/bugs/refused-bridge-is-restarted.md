# systemd restarts a bridge whose settings were refused

    Findings: new
    Status: fixed
    Test: BadInputIT.soAreThoseThatABridgeRefuses
    Found by: a model trying 29 wrong settings, at 4856a077

`bridge --listen 0.0.0.0:7490` was refused with status 1, which stands for a failure that may pass. And the guide's unit restarted a bridge after any status.
It now exits with 2, and the unit has `RestartPreventExitStatus=2`, as the router's has.
