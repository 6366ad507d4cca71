# Two subnets could fill a holder of peer backups

    Findings: new
    Status: fixed
    Test: PeerBackupTest

This is S20 of [the review](../docs/review.md). A deposit was counted in the subnet where its link was now, so a link that moved freed a place in the subnet where it began.

It was already mended when [backups became signed lists](signed-peer-lists.md): a deposit is kept by its link's id, and counted in the subnet where the link began.
`linksThatMoveFromPortToPortGetOnlyTheShareOfTheSubnetWhereTheyBegan` checks that. Only the review's table still said that it was open, and nothing else was changed.
