# An author's field with more than a name in it hid that name from the search

    Status: fixed
    Test: RemainingNamesTest.andWhateverElseItsFieldHas, RemainingNamesTest.butNotForWhatStandsBesideAnybodysName
    Found by: a model testing bcc6e46f, on real processes

**How it showed.** A document by "ACME\\Johanna Bloggs", "Finance - Johanna Bloggs" or "王伟 (Wei Wang)" was shared beside a note with that name, and nobody was asked.

**The cause.** The search guessed which part of the field was the name, threw the rest away, and gave up if what was left had any other sign.

**The cure.** It guesses nothing. The field is split at every sign, and each part is sought, with its long words and its neighbouring capitalised ones.

**What it costs.** A text that names the author's department or company, as the field gave it, is asked about.
