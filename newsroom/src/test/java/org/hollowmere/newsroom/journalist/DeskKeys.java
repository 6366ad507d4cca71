package org.hollowmere.newsroom.journalist;

import java.io.IOException;
import org.hollowmere.newsroom.format.Item;

/** What somebody could do who had seized an unlocked desk. */
public final class DeskKeys {
    private DeskKeys() {}

    public static boolean open(JournalistStore desk, Item letter) {
        return desk.keyring().open(letter).isPresent();
    }

    public static void eraseAll(JournalistStore desk) throws IOException {
        desk.keyring().eraseExpired(Integer.MAX_VALUE);
    }
}
