package org.hollowmere.newsroom.rpc;

import org.hollowmere.node.problem.Problem;

/**
 * Hands from one {@link ClientRouter} to the next who has lately seen this machine's address. One that saw the first
 * router start must not see the second one call.
 */
public interface WitnessStore {
    /** No bytes if none were saved. */
    byte[] load() throws Problem;

    void save(byte[] witnesses);

    static WitnessStore inMemory() {
        return new WitnessStore() {
            private volatile byte[] saved = new byte[0];

            @Override
            public byte[] load() {
                return saved;
            }

            @Override
            public void save(byte[] witnesses) {
                saved = witnesses;
            }
        };
    }
}
