# A busy mailbox closed the streams of askers who still waited

    Status: fixed
    Test: HandlersIT.onlyTheStreamsThatItOpenedForAnswersAreClosedWhenThereAreMany, SendsAndRequestsIT
    Found by: a model testing 1c967a92c

A bot answered "working", and later the result. If it had answered 1,024 other streams meanwhile, a throwaway that was online never got the result.

**The cause.** The libraries closed the oldest of the streams that they had answered on, because those to drops last a week, and a connection may have only so many. That took the askers' own streams too.

**The cure.** Only the streams that the library opened count, once they have a receipt. A reply that finds its stored stream ended takes a new one by itself, so closing one costs no later answer.

**The cost.** A message stays in the library's memory until the router has accepted it.
