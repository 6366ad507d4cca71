# `--testnet` switched safeguards off on a real network too

    Findings: K53
    Status: fixed
    Test: WaitOptionTest.aTestnetWithPublicCardsWaitsToo, RoleTest.testnetDoesNotMakeARelayOfARealNetworksHiddenRouter
    Found by: a model reading the documents and the journal, at bac96f4a

With a real network's cards, `tip --testnet` skipped its waits, and consented to a small network and an unchecked roster. It now does so only if no card has a public address.

`router --testnet` made a hidden router a listed relay, for good, as when a guide's example was typed with the usual data directory. It is now refused if that directory has been an unlisted router's among public addresses, or if one of its public cards came with the program.

**What lost.** Refusing every public card would stop testnets that emulate public addresses. So a new directory with a real network's cards from elsewhere is not caught. It has no address yet to give away.

**Cost.** A testnet on public addresses needs `tip`'s three options.
