# A journalist who joined in the middle of a thread was told that the hosts had erased it

    Findings: new
    Status: fixed
    Test: DeskSafetyTest

**How it showed.** Found by a tester of the clients, on real processes. A source asked for the whole conversation to be erased, and a new journalist deleted it in the page, which said that the hosts had done so.
The phrase still opened an earlier reply, and a colleague later fetched an earlier tip, against T25.

**Cause.** A letter's delete token is sealed inside it, so a desk can erase only what it has opened. That is what keeps strangers from deleting mail. Only the command's result said so.

**Fix.** The question, the guide and the help now say what is erased. If a thread's numbers show letters that the desk lacks, the page says before and after that they may remain, and that a colleague who has them must delete too.
So does `desk delete`, whose JSON has `had_gap`.

**Cost.** The warning also appears if the missing letters have expired or been deleted, since a desk cannot tell which.

**Rerun.** The tester's case, on real processes. The page says that the earlier letters may stay. They do, which is [still open](newcomer-cannot-erase-earlier-letters.md).

**Attacked.** On real processes, `desk delete` with no network erased a newcomer's thread and never gave the warning. It now gives it first. That was rerun on real processes, and has no test, since the commands' tests cannot make such a desk without real routers.
The page's notice still began by saying that the hosts would erase the threads, and now says what this desk had of them. By reading, the numbers need not show a gap, so the JSON's `others_may_remain` could be untrue, and is now `had_gap`.
