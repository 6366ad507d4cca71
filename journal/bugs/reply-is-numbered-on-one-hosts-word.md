# A reply took the number of a colleague's confirmed one, though two hosts answered by then

    Findings: new
    Status: fixed
    Test: RegressionStoriesTest.aReplyFollowsAColleaguesThoughASecondHostAnswersOnlyAfterItsDeskHasFetched
    Found by: the newsroom's search, seeds 6302297 and 6303436, traced at f14d457b

**How it showed.** Ben replied while one host answered, and a second came back within seconds. The source was shown his reply before Ada's earlier one, and was told that their order is unknown.

**Cause.** The desk read the directory twice: once to fetch, and once to seal. Only the second had to have two hosts. Under the first, the fetch put Ada's reply off, since one host cannot vouch for an author.
This was [taken for a gap in the judge](../reviews/searches-from-6300000.md), which was right.

**Fix.** If its fetch was not confirmed and the hosts can show more when it is about to seal, the desk fetches once more, as a source does.

**What it costs.** One more fetch and reading of the directory, in that case alone. If that fetch fails too, the reply still goes, and readers are told.
