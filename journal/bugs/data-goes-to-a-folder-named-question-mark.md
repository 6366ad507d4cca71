# Without a home, data goes to `./?/.local`

    Findings: new
    Status: fixed
    Test: BadInputIT.withNoHomeDataGoesNowhereByItself
    Found by: a model reviewing 4498513b

With no `HOME` and no entry in `passwd`, the JVM names the home `?`. Keys were then made under whatever folder the command ran in, and not found from any other. A command that would use such a path is now refused, with the option to give.
