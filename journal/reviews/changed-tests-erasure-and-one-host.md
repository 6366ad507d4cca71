# Tests that changed with colleagues' erasures, and with writing to one host

Nobody else has checked this list yet.

| test | change | why |
| --- | --- | --- |
| `nobodyFetchesAThreadThatANewcomerHasDeleted` | It required that Ada never be shown "I am Jane". Now she must be shown it, with the request, and the hosts must keep it through two checks. Once she has read it, a third journalist must fetch nothing, and the hosts must have nothing | Nobody had been shown that tip, so the old assertion required a breach of T27 and T1 |
| `aRemovedJournalistCannotAskThat` | The request names the tip by its id | The format changed |
| `norIfTheJournalistWhoDeletedItHasLeft` | No longer expected to fail | Fixed |
| The newsroom's search, `KEPT` | Any desk may delete a reply that was not sealed to a journalist who has since deleted its thread. Tips are judged as before | That is the cure |
| T57 | It said that nothing is sealed on one host's word, even with consent. A tip now may be, with consent. **This asks less of the product** than the store first did, and more than `179b17f6` | [Two hosts stopped while either was down](../decisions/writing-to-one-host.md), and T19's second story could not be kept beside it |
| `two_hosts_one_down_one_restarted` | It has the claims of `179b17f6` again, and the receipt must say one disk | The same |
| `the_last_host_comes_back_with_a_disk_from_before_another` | The tip that must be refused withholds consent, which `--testnet` gave. The removed journalist's desk must be refused too | The same |
| `aHostThatShowsTheRosterOfItsTimeAloneIsNotBelieved` | The directory can be viewed. It must bring a warning, and a tip without consent must be refused and not stored. `OneHostTest` shows that no reply is shown | The same |
| `itsHostSignsForNothingAndHasNotCaughtUpUntilThatEnds` | The tip is refused for want of consent, with that sentence | The same |
| `CommandsIT` | It waits for a restarted host to answer | Its next command used to do that waiting |
| `verify/powercut/newsroom` | Replaced by the part `power` of the newsroom's checker, with the same cuts and control. It also judges replies, order and deletions. Its files are smaller, and it does not wait for a receipt before each cut, since they come all the time | By reading, it had not been ported to three hosts. It sent at most 18 tips |
