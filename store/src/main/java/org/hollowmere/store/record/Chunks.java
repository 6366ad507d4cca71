package org.hollowmere.store.record;

/** The bulk data of a record, which is sent and copied apart from it. All chunks but the last have the same length. */
public interface Chunks {
    Chunks NONE = new Chunks() {
        @Override
        public int count() {
            return 0;
        }

        @Override
        public int length(int index) {
            return 0;
        }

        @Override
        public boolean matches(int index, byte[] chunk) {
            return false;
        }
    };

    int count();

    int length(int index);

    /** False too for an index that is out of range. */
    boolean matches(int index, byte[] chunk);
}
