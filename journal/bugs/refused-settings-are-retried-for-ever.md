# systemd restarts a router whose settings were refused, every two seconds

    Findings: new
    Status: fixed
    Test: BadInputIT.settingsThatARouterRefusesAreBadUsage
    Found by: a model reviewing 4498513b

The unit gives up only on status 2, and refusals after the parsing of options had status 1. They are now `BadSettings`, for which `router` and `bridge` exit with 2. A port in use, a missing file or a failing disk keeps status 1, since it may pass.
