package org.hollowmere.daemon.jvm;

/**
 * Sizes the serial collector's young generation, which reads these options at each full collection. Every young collection
 * scans the streams that were used since the last, so a busy address should have few.
 */
final class YoungGeneration {
    /** As router.options has it. */
    private static final int OLD_TO_YOUNG = 4;

    private YoungGeneration() {}

    /** daemon.options has set another ratio, but only to limit it to a part of the heap, whatever that heap's size. */
    static void followTheOld(HotSpot jvm) {
        jvm.flag("NewRatio").putLong(0, OLD_TO_YOUNG);
    }

    /** A large heap has made it so large already, and is spared the pause. */
    static void enlargeToLimit(HotSpot jvm) {
        long limit = jvm.flag("MaxNewSize").getLong(0);
        jvm.flag("NewSize").putLong(0, limit);
        if (Runtime.getRuntime().totalMemory() < (OLD_TO_YOUNG + 1) * limit) System.gc();
    }
}
