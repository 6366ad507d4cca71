package org.hollowmere.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Seeds with which the fault search once broke a promise. Any change to the router can move a seed off its bug. */
class ExplorerTest {
    @ParameterizedTest(name = "seed {0}: {1}")
    @CsvSource(delimiter = '|', textBlock = """
            144 | a guard was sent a lease, since it had a new identity at its old address
            2110 | a sender in debt to a crowd that had passed refused every new stream to the restarted peer
            3088 | the same, from before the restart: no peer ever got a turn
            638 | lookups asked dead floodfills one at a time, and each lookup began afresh
            753 | lookups filled a slow tunnel until every answer came too late
            2651 | both outbound tunnels crawled, and were kept
            2207 | each of many queued streams had to find out about the restart by itself
            1839 | a relay that dropped cells went untested for as long as thrift lasted
            3051 | builds preferred unused relays, which were the hostile ones, and two leases had one gateway
            2047 | the last slice of the table was asked of one dead peer after another
            6014 | the only floodfill left was a hop of all the sender's tunnels
            1007 | relays whose lines had narrowed sent little but resends, and kept their tunnels
            3231 | the same, and lookups through them never came back
            1420 | home relays that were swamped kept their tunnels while servers stood idle
            3217 | a sender had no room for a new stream until a rush's whole queue had gone
            9485 | thin relays said that the network was crowded, and every probe was refused
            1291 | the tunnels in use were barred, and each replacement became a spare
            """)
    void aMendedBugStaysMended(long seed, String bug) throws Exception {
        assertThat(new Explorer(true).run(seed).problems()).as(bug).isEmpty();
    }
}
