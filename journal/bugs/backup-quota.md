# Two subnets could fill a holder of peer backups

    Findings: new
    Status: fixed
    Test: PeerBackupTest

This is S20 of [the review](../reviews/internal-reviews.md). A deposit was counted in the subnet where its link was now, so a link that moved freed a place in the subnet where it began.

It was already mended when [backups became signed lists](../decisions/signed-peer-lists.md): a deposit is kept by its link's id, and counted in the subnet where the link began.
`linksThatMoveFromPortToPortGetOnlyTheShareOfTheSubnetWhereTheyBegan` checks that. Only the review's table still said that it was open, and nothing else was changed.

**Attacked.** By reading only. A forged first address would be counted in another subnet, but the answer to a handshake, also a repeated one, goes only to that address, and a link that is not proven deposits nothing. A place is freed in the subnet where it was counted, and a second link with the same id is ignored. No way was found.
