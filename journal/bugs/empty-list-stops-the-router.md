# An empty list in the configuration file kept the router from starting

    Findings: new
    Status: fixed
    Test: OptionsTest.anEmptyListOrTableIsNoValue
    Found by: a model testing the operator's tools, at bac96f4a

`allow-user = []`, or a `[serve]` with no lines, became one empty value. It now counts as not given.
