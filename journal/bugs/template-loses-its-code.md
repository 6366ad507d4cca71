# A PHP template under another ending lost its code

    Status: fixed
    Test: TextKindsTest.textForAProgramKeepsItsBytesAndAwaitsConsent
    Found by: a model trying to break the second fixes to files, at e1a11f27. b664abbb has it too

**How it showed.** `a.phtml` and `b.php.bak` were rewritten as web pages.

**Cause.** [Only listed endings](source-code-is-taken-for-a-web-page.md) kept their tags.

**Fix.** A page with a server's code in its first 64 KiB keeps its bytes, and awaits consent.

**Cost.** None.
