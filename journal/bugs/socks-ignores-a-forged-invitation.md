# SOCKS and `browse` ignored an invitation that its site had not signed

    Findings: new
    Status: fixed
    Test: SocksProxyTest.anInvitationThatItsSiteHasNotSignedFailsTheLogin
    Found by: a model reviewing changes that it had not written, on the way to 3fd9f7bd

It was rightly not used, but the site then seemed to be offline.

**Fix.** The socket, SOCKS and `--invitation` all call `SiteInvitation.parseAuthentic`. SOCKS has no room for words, so its login fails, as for a mistyped one. The option says why, which has no test.
