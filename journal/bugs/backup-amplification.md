# Peer backups could be aimed at an address that the attacker had left

    Findings: new
    Status: fixed
    Test: PeerBackupTest

This is S19 of [the review](../reviews/internal-reviews.md). Someone who deposited a list from an address, and then left it, could forge requests from it for five minutes, and each brought the next user of the address a packet 40 times as large.
A holder also sent 100 offers unasked, for a deposit of 106 bytes.

**The cause.** A link's id was taken as proof that the asker receives at the address, but it proves only that it once did. A mirror's cookie lasted up to a minute.

**The fix.** The id now gets only a cookie, which lasts 3 to 6 s, and the cookie gets the list. Mirrors use the same `AddressCookies`. A holder's offers are at most three times the bytes that were deposited on the link.

**The cost.** One more round trip for a router that is back before its holders' links fail. A router sends its first list to each holder two to four times, about 2 KB. The packets' formats are unchanged.

**Tests that changed.** `aBackupGoesOnlyToItsOwnerAndAtMostOnceASecond` and `aRequestInAnotherRoutersNameDoesNotShowWhetherItLeftABackup` now return the cookies that they are sent. The first also uses a holder that is no mirror, since a mirror answers a cookie with several lists. Their assertions are the same.

**What was run.** `whoeverHasLeftAnAddressCannotAimListsAtIt` and `offersAreAtMostThreeTimesWhatWasDeposited` fail without the fix. The attack was not run on real processes.

**Attacked.** By reading only. A cookie is bound to the address and port, and one that an offer carries to the next user of an address is not seen by the attacker. Nothing was found.
