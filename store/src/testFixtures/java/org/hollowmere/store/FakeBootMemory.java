package org.hollowmere.store;

import org.hollowmere.store.platform.BootMemory;

/** One machine's, which a test gives to each of its processes in turn. */
public final class FakeBootMemory implements BootMemory {
    private volatile byte[] bytes = {};

    @Override
    public byte[] read() {
        return bytes;
    }

    @Override
    public void write(byte[] bytes) {
        this.bytes = bytes;
    }

    public void reboot() {
        bytes = new byte[0];
    }
}
