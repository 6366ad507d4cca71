# A bot kept its answers in memory without bound

    Status: fixed
    Test: HandlersIT.anAskerThatTakesNoAnswersIsGivenFewAndHoldsUpNobody
    Found by: a model testing b664abbb

1,000 short questions, each answered with 1 MB, took a bot to 2,210 MiB, and another asker timed out.

**The cause.** A live answer was queued without waiting, and nothing counted the queue.

**The cure.** Answers count until they have an outcome. An asker's next handler begins only while its answers take less than half of what is free of 64 MiB, and senders take turns. Handlers that are running already can add 256 answers to that.

**The cost.** An asker that acknowledges no answer until all of its questions have receipts now stalls once 21 MiB of answers wait for it, and its questions fail. The review's script is such an asker. Before, its answers failed instead.
