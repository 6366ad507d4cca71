# The packages' Java lacked the old encodings of Arabic, Hebrew, Thai and Vietnamese

    Findings: new
    Status: fixed
    Test: OperatingIT.thePackagesRunARouterOnTheirOwnJava
    Found by: a model reviewing changes that it had not written, on the way to 3fd9f7bd

With only the packages' modules, `Charset.isSupported` is false for windows-1256, -1255, -874 and -1258. The parser of HTML then reads such a page as UTF-8, so its cleaned copy lost its letters, without a word. Tests ran on a whole JDK.

**Fix.** The runtime has `jdk.charsets`. The test checks only that.
