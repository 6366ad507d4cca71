# The desk's changed tests, checked by a second reader

| test or rule | change | verdict |
| --- | --- | --- |
| `FakeNewsroom.sync` | It counts as a listing | Sound: it stands for `desk list`. The tests of unseen tips fetch without it |
| `TruthfulnessTest`, deleting | A colleague's unseen reply must stop a deletion | Stricter |
| `ConversationTest`, backup | A restored desk must open a later tip | The old rule was the bug. Unopened letters are still tested in `DeskSafetyTest`, and erased keys here |
| `DeskSafetyTest`, `InboxTest`, `DatabaseTest` | Cases were added | Nothing was weakened |
| `HiddenTipsTest`, shared files | Two visits at once made the files shared | They would have stopped sharing, and passed for nothing. They now seal the second letter directly |
| `HiddenTipsTest`, the rest of the desk's cases | It is given the invitation; it must warn of unpublished keys, and preview the real tip | As strict, or stricter |
| `LongThreadTest` | None, but the heap grew | It had become weaker. It has a heap of its own now, and was seen to fail without the cure |
| the vectors | The version, the memo and the invitation | They follow the changed formats |
| `sentences.py` | The words of the warning about foreign keys | The same rule |
| judge: lost files, and a reply that was given up, may be warned of after the faults | New sentences | Sound. That files are lost is checked against the truth; that a reply was given up is not |
| judge: a reply that the desk says it could not keep need not be on it | New sentence | Sound: it is still owed to every reader that fetches |
| judge: a dismissed desk may be refused | An exception to a new rule | No old rule is weaker |
| judge: files whose letter is gone may be erased unasked | An exception to an old rule | Removed, since no story shares files any more |
