# Replacing a retired host as seized ousted its successor

    Findings: new
    Status: fixed
    Test: AdministrationTest.aHostThatHasASuccessorIsNotReplacedOverItsHead
    Found by: a model trying to break the ranked seatings, at a055e468

Once the folder kept a seat's holder beside its newcomer, `replace-host` took either number, and replaced the seat. It now refuses a host that has a successor in this folder, and names that.

**What is left.** The others stop copying from a former only when its successor is replaced in turn. And a copy of the folder that has never heard of the successor still replaces the seat.
