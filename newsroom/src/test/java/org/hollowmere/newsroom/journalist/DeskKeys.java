package org.hollowmere.newsroom.journalist;

import org.hollowmere.newsroom.format.Item;

/** What somebody could do who had seized an unlocked desk. */
public final class DeskKeys {
    private DeskKeys() {}

    public static boolean open(JournalistStore desk, Item letter) {
        return desk.keyring().open(letter).isPresent();
    }
}
