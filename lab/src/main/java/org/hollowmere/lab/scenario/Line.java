package org.hollowmere.lab.scenario;

import java.util.OptionalDouble;
import java.util.OptionalInt;
import org.hollowmere.core.router.RouterConfig;

/**
 * A kind of access link, and of the machine on it. {@code scenarios/FORMAT.md} gives the meaning.
 *
 * @param told whether the operator has told the router {@code upKbit}
 * @param roamEveryMillis infinite if the public address never changes
 * @param packetMicros the computing that each packet costs beyond what it costs a busy relay
 * @param churn the weight when churn picks a router, if the file gives one
 * @param firstSubnet the number of the first /16 that its routers share, if the file gives one
 * @param published whether its routers' destinations can be looked up, and so be the targets of conversations
 * @param destinations how many each of its routers hosts, if that is not the scenario's figure
 * @param sends the weight of each of its destinations when a conversation picks its sender
 * @param sleepMillis as in {@link RouterConfig}
 */
public record Line(
        String name,
        double share,
        int upKbit,
        int downKbit,
        Quality quality,
        boolean told,
        Nat nat,
        double roamEveryMillis,
        double cpu,
        double packetMicros,
        int cores,
        OptionalDouble churn,
        double perSubnet,
        OptionalInt firstSubnet,
        Role role,
        boolean published,
        OptionalDouble destinations,
        double sends,
        long sleepMillis)
        implements Scenario.Shared {
    /** A NAT forgets a mapping this long after the last packet that it sent out through it. */
    public static final long NAT_MAPPING_MILLIS = 30_000;

    public static final int UNCAPPED = Integer.MAX_VALUE;
    public static final int IP_AND_UDP_HEADERS = 28;

    /** What kind of router runs on the line. */
    public enum Role {
        /** Listed, and a relay if it is reachable. */
        RELAY,
        /** A router with no options. */
        UNLISTED,
        /** {@code router --client}. */
        CLIENT,
        /** The router of a source's program or a desk. */
        SOURCE,
        /** {@code router --sleep}. */
        SLEEPER
    }

    public enum Nat {
        NONE,
        /** Keeps the router's port, whoever the peer. */
        PORT_RESTRICTED,
        SYMMETRIC
    }

    /** What the line does to packets, alike in both directions. A line that never stalls has a stall of 0 ms. */
    public record Quality(
            double bufferMillis,
            double delayMillis,
            double jitterMillis,
            double loss,
            double lossBurst,
            double stallMillis,
            double stallEveryMillis,
            int mtu) {
        static final Quality DEFAULT = new Quality(200, 0, 0, 0, 1, 0, Double.POSITIVE_INFINITY, 1500);
    }

    public boolean sleeps() {
        return role == Role.SLEEPER;
    }

    public boolean hasNat() {
        return nat != Nat.NONE;
    }

    public boolean roams() {
        return Double.isFinite(roamEveryMillis);
    }
}
