package org.hollowmere.chat;

import org.jspecify.annotations.Nullable;

/**
 * A person or a group.
 *
 * @param key a person's address; or the address of a group's founder, a slash and a random id
 * @param name what it is called here. A person's is never sent to anyone
 * @param card null for a group, and for a person who has written from an address without a drop
 */
record Contact(long id, String key, String name, @Nullable Card card, boolean blocked) {
    boolean isGroup() {
        return key.contains("/");
    }

    /** The address of a group's founder. */
    String founder() {
        return key.substring(0, key.indexOf('/'));
    }

    static boolean isFounder(String address, String groupKey) {
        return groupKey.startsWith(address + "/");
    }
}
