# A running router never dialled the cards of a newer edition

    Status: fixed
    Test: StrandedRouterIT.itTurnsToTheCardsOfAnEditionThatCameWhileItRan
    Found by: a model testing b664abbb

**How it showed.** A server had the edition that listed the new relays. When the old ones stopped, it stayed offline until it was restarted. Its mirror had nothing newer.

**Cause.** Cards were handed over only at the start, and after a mirror had given a newer file.

**Fix.** A stranded router is given the newest file's cards, if it has not had them, before any mirror is asked.

**Cost.** A router with a network file looks at its own status every ten seconds.
