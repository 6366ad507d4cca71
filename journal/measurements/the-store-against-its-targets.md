# The store against its targets

| target | result |
| --- | --- |
| No open bug of stored mail, and R30 in the six plans that broke it | Met, last with seed 91001 |
| The checkers and power cuts pass under heavy load | [The checks](../reviews/promise-checks.md) have each run. With seed 91001, power cuts lost none of 77,450 confirmed messages |
| 20,000 new seeds show nothing | Met [on earlier code](../decisions/one-replicated-store.md#the-stores-search). The last code had fewer: see below |
| 5,000 messages a second into mailboxes | [5,260, in one run](../decisions/hosted-mail-on-a-thin-line.md#measured) on one machine, which has not been repeated |
| A receipt takes one round trip and one commit more than a direct one | Met for a message that is alone, and **missed behind another of its stream** |
| Old against new, on the same stories | [Compared](../decisions/writing-to-one-host.md#what-it-gains) |
| The main code is smaller than before | **Missed: it is 60% larger** |

## A receipt

A lone message took 0.58 s against 0.34 s direct, and on slower lines 1.37 s against 0.79 s. Behind another it took 0.78 s and 1.94 s, which is 2.3 and 2.5 lone round trips.
The limit is the rule that a stream has one batch on its way, so a message waits half a round trip for the one before. [Without it](../decisions/mailboxes-on-the-store.md#options-that-lost), a reader cannot tell a gap from a loss.
A host also makes two commits and not one, since only a clock that is read after the first shows that a deadline was met.

## The size of the code

Lines of main Java, with comments and blanks. Drops and watches (3,059 lines) and the readers of old data (1,350) are left out. So are the desk, the source, the pages and attachments, in both.

| | `179b17f6` | now |
| --- | --- | --- |
| The newsroom's `host`, `protocol`, `rpc`, `admin`, `format`, `sql` and `platform` | 11,444 | 6,438 |
| `store` | | 8,755 |
| `daemon.mail` | 2,438 | 7,026 |
| **in all** | **13,882** | **22,219** |

The newsroom's machinery did go, but even with mailboxes left out the store costs 3,700 lines more than it replaced. It has floors, scans, deadlines, group commit and an operator, which the old hosts lacked.
The design had estimated 1,500 new lines. A mailbox that trusts no disk of its own needs sealing, tokens, a policy, a cache, [the closing of other runs' logs](../decisions/closing-a-writers-log.md) and a way across thin lines, and one copy is still offered beside it.

A search of these packages found no method, class or constant that only its declaration names, and the longest runs of repeated lines in them are lists of fields. Dropping mailboxes with one copy would save about 800 lines, and break programs that use them.

## The last searches

Simulated, at "Store a burst of short mail in short writes while the way is congested". The clock ended both, far short of 20,000.

| search | seeds | failed |
| --- | --- | --- |
| `scripts/store-search`, from 500001 | 9,000 | none |
| `lab newsroom`, from 9700001 | 1,500 | **five**, each with [a false warning of a loss](../bugs/false-loss-dated-in-the-future.md) |

**Where the code is.** What this entry gained after bac96f4a describes commit 3fd9f7bd, whose speed work was [left out of the tree](../decisions/sorting-a-refused-change.md).
