# SOCKS and `browse` ignored an invitation that its site had not signed

    Findings: new
    Status: fixed
    Test: SocksProxyTest.anInvitationThatItsSiteHasNotSignedFailsTheLogin

It was rightly not used, but the site then seemed to be offline.

**Fix.** The socket, SOCKS and `--invitation` all call `SiteInvitation.parseAuthentic`. SOCKS has no room for words, so its login fails, as for a mistyped one. The option says why, which has no test.
