# Tests that changed with colleagues' erasures, and with writing to one host

Nobody else has checked this list yet.

| test | change | why |
| --- | --- | --- |
| `nobodyFetchesAThreadThatANewcomerHasDeleted` | It required that Ada never be shown "I am Jane". Now she must be shown it, with the request, and the hosts must keep it through two checks. Once she has read it, a third journalist must fetch nothing, and the hosts must have nothing | Nobody had been shown that tip, so the old assertion required a breach of T27 and T1 |
| `aRemovedJournalistCannotAskThat` | The request names the tip by its id | The format changed |
| `norIfTheJournalistWhoDeletedItHasLeft` | No longer expected to fail | Fixed |
| The newsroom's search, `KEPT` | Any desk may delete a reply that was not sealed to a journalist who has since deleted its thread. Tips are judged as before | That is the cure |
