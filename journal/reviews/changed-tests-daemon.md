# The daemon's tests that changed after `557cbaf4`

Read by someone who wrote neither the tests nor the fixes.

| test or rule | change | verdict |
| --- | --- | --- |
| `MailStoreTest.aMessageThatACrashLeftInTheLog…` | It builds a log as the earlier version left it, and also requires the unread message to survive. Its search now reads every file | Stricter |
| `OutputQueueTest` | The line has `deadline`. Shares are now made by the queue itself | As strict |
| `ReceiveWindowTest`, `FlagTwiceTest` | A new constructor; every flag, and not four | As strict, and stricter |
| the audit's `never_handed_over_late` | A late line is excused if the router was frozen across the deadline **and** the application could tell, and dropped it. A line that waited in the socket used to be excused always, and now must be dropped | Eased for the one case that [no router can prevent](../bugs/late-hand-over.md), and stricter for the other |
