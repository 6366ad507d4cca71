# Beside "Sent", the page showed a count that lacked that tip

    Findings: new
    Status: fixed
    Test: TruthfulnessTest

**How it showed.** Found by a tester of the clients, on real processes, 3 times of 3. A source pressed Send while "Look for replies" was busy. The page then counted one message of two, and advised sending any other again, against T11.

**Cause.** Sending marked the count as out of date, and then waited for the look, which marked it as fresh.

**Fix.** The page does the whole of each under one lock. `aCountOfTipsThatWasBegunBeforeATipWasSentIsNotShownAfterIt` failed before.

**Cost.** None: the two already waited for each other.

**Rerun.** The tester's case, on real processes.

**Attacked.** By a second reader: the tester's case again on real processes, and, by reading, Cancel and Quit while a tip waits for a look. Nothing was found.
