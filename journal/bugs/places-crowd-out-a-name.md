# Hundreds of photographs kept a name from being searched for

    Status: fixed
    Test: RemainingNamesTest.hundredsOfOtherNamesDoNotCrowdOneOut
    Found by: a model testing ddc8b6ed, on real processes

**How it showed.** A ZIP had 300 photographs from different places, and then a document and a note with its author's name. The name went with no question.

**Cause.** A report lists 500 findings, and the search took its names from that list.

**Fix.** No name is left out of it. A file that gives away over 5,000 is held back.
