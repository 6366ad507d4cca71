# A live drop is called `not_found` on the word of an empty host

    Findings: new
    Status: fixed
    Test: EmptyHostTest; verify/harness/run drops five

R83 broke at d0ffd619, with seed 82001. While one host was catching up, another was replaced. From 10 s later, 181 messages to four live drops failed with `not_found`, which means that the mailbox is deleted or its token revoked.
An application would give up on that contact. Their outcome was `unknown`, which was true.

The new host lacks the drop's registration, and so refuses a letter as not allowed. When the letter is not confirmed in time, `Courier` takes that one refusal for the group's. It should take two hosts that serve, as it does for a missing card.

It now does: two hosts must refuse the letter, and two that serve must then lack the card. Such a host also refuses an owner's records as catching up, where a failed ack could be blamed on a revoked token.
