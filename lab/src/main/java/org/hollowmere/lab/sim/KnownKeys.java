package org.hollowmere.lab.sim;

import java.util.Arrays;
import java.util.List;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.lab.check.RestartCheck;
import org.hollowmere.lab.check.Timeline;
import org.hollowmere.lab.scenario.Plan;

/**
 * Finds the restarts that no design could pass safely: the router knows no key of any router that runs, so it cannot tell
 * the network from an impostor. This goes by the faults and the disks alone, and never by how the restart turned out.
 */
record KnownKeys(Plan plan, Crypto crypto, Timeline timeline, List<Boot> boots) {
    /** Any other process counts, even a frozen, hostile or unreachable one, if it runs at any moment of the 45 s. */
    boolean areAllDead(int router, long restartedAt) {
        Boot restart = boots.stream()
                .filter(boot -> boot.router() == router && boot.at() == restartedAt)
                .findFirst()
                .orElseThrow();
        return boots.stream()
                .filter(other -> other.router() != router && runsDuring(other, restart))
                .noneMatch(other -> knows(restart, other));
    }

    private boolean runsDuring(Boot other, Boot restart) {
        // A kill at the very moment of a start ended the life before.
        long diesAt = timeline.nextDeath(other.router(), other.at() + 1);
        return other.at() <= restart.at() + RestartCheck.LIMIT_MS && diesAt >= restart.at();
    }

    private boolean knows(Boot restart, Boot other) {
        byte[] key = crypto.signer(other.identity().reveal()).publicKey();
        return contains(restart.savedPeers(), key)
                || plan.routers().get(restart.router()).bootstrap().stream()
                        .anyMatch(card -> Arrays.equals(
                                card.identity().reveal(), other.identity().reveal()));
    }

    /** Anywhere in the bytes, so that a key which the router saved but does not use still counts against it. */
    private static boolean contains(byte[] disk, byte[] key) {
        for (int at = 0; at + key.length <= disk.length; at++) {
            if (Arrays.equals(disk, at, at + key.length, key, 0, key.length)) return true;
        }
        return false;
    }
}
