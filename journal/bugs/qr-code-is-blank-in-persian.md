# The invitation's QR code was blank on a Persian computer

    Status: fixed
    Test: LocaleIT, ModulesTest

**Cause.** `%d` takes its digits from the JVM's default locale. So did hundreds of other formats, among them hints that are typed again, such as `/save 4`.

**Fix.** Each `main` first makes the root locale the default, which also covers libraries, such as those that read office files. `UserLocale` keeps the user's, which now chooses only the translation and how dates are shown.
A test fails if a `main` does not begin so, or if anything else reads the default.

**What lost.** A locale at each call: there are hundreds, and it would not reach the libraries. `-Duser.language` in the launchers: there are several, and translations would end.

**Cost.** Sizes have a decimal point in every language.
