# One junk letter stopped every desk for minutes

    Findings: G1
    Status: fixed
    Test: HiddenTipsTest, CorpusTest

A letter of capital sigmas and digits cost a desk 268 s, and desks fetch oldest first, so later tips could expire unread. `Search.fold`
called `String.toLowerCase` and `Normalizer.normalize` on the stranger's whole text. The first is quadratic in a long word with a sigma, and
the second in combining marks.

It now folds one character at a time. A sibling: a few ligatures decompose into whole phrases, so junk took eleven times its size on the
disk. A character with more than four parts is now left as it is. The cost is that a search for such a phrase, spelt out, does not find the
ligature.

The other places where a desk handles a stranger's text were read for the same fault. The regular expressions of `Text` are linear. File
names are normalised whole, but have at most 255 bytes.

The fuzzer's target `letter-cost` now bounds the time, the memory and the disk that one letter may cost, and its findings are these three letters.

On real processes, the check behind the junk letter took 5 s, against 4 s without it.

**Attacked.** By reading `Search.fold` and the index: each step is bounded for each character. Nothing was found.
