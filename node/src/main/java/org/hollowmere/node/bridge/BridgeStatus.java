package org.hollowmere.node.bridge;

import java.util.List;
import java.util.Map;

/**
 * How a bridge is doing. It names no user and no relay.
 *
 * @param sessions those that have a connection now
 * @param counters totals since the bridge started
 */
public record BridgeStatus(int sessions, int maxSessions, List<Warning> warnings, Map<Counter, Long> counters) {
    public enum Counter {
        SESSIONS_OPENED,
        REFUSED_FULL,
        REFUSED_ADDRESS_LIMIT,
        REFUSED_HELLO_RATE,
        REFUSED_NO_PORT,
        /** Whatever had no hello that was encrypted to the bridge's key. */
        REFUSED_STRANGERS,
        PACKETS_TO_RELAYS,
        PACKETS_TO_USERS,
        DROPPED_USER_LIMIT,
        DROPPED_BRIDGE_LIMIT
    }

    public enum Warning {
        NO_RELAY_ANSWERS(
                true,
                "No relay answers the packets that this bridge sends. Check that the machine may send UDP, and receive the answers."),
        NO_PORT(
                true,
                "A user was refused, because no UDP port could be opened. Check --send-from, and raise the limit on open files."),
        FULL(true, "The bridge is full, and refuses newcomers. Another bridge, on another subnet, would serve them."),
        OLD_SITE_BLOCK(
                true,
                "The site has an outdated block for this bridge, and logs users' addresses while the bridge is stopped. Replace it with what `hollowmere bridge nginx` prints, and reload nginx."),
        AT_LIMIT(false, "Packets are being dropped to stay within --limit-kbit. Raise it if the line has room.");

        private final boolean trouble;
        private final String text;

        Warning(boolean trouble, String text) {
            this.trouble = trouble;
            this.text = text;
        }

        /** What is wrong and what to do, in sentences. */
        public String text() {
            return text;
        }
    }

    /** Whether it fails or endangers someone who has its card. */
    public boolean inTrouble() {
        return warnings.stream().anyMatch(warning -> warning.trouble);
    }
}
