# A hidden router in the packaged service dialled cards that it was not given

    Status: fixed
    Test: NetworkUpkeepTest, OptionsTest.aListOfCardsInTheFileWinsOverTheOneThatThePackagedServiceNames
    Found by: a model testing b664abbb

**How it showed.** With four trusted cards in `/etc/hollowmere/bootstrap`, it dialled all 24 of the package's network file too. A list that was named in the settings file was passed over likewise, since the service's command line won.

**Cause.** That path stood for "no cards of the operator's own", whatever it held.

**Fix.** A package with a network file ships the list empty, so any card in it is the operator's choice, and sets the file aside. A list in the settings file wins over the service's.

**Cost.** A router with cards left over in that list no longer has the package's network file. The changelog says to empty it.
