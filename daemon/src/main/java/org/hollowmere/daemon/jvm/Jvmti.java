package org.hollowmere.daemon.jvm;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** The JVM Tool Interface of this JVM. The numbers are those of {@code jni.h} and {@code jvmti.h}, counted from 0. */
final class Jvmti {
    private static final int JNI_VERSION = 0x0015_0000;
    private static final int JVMTI_VERSION = 0x3001_0200;
    private static final long CAN_RETRANSFORM_CLASSES = 1L << 37;

    // Of JavaVM.
    private static final int GET_ENV = 6;

    // Of JNIEnv.
    private static final int FIND_CLASS = 6;
    private static final int NEW_GLOBAL_REF = 21;

    // Of jvmtiEnv.
    private static final int ADD_CAPABILITIES = 141;
    private static final int RETRANSFORM_CLASSES = 151;

    /** The JDK stops to compile a method handle once, by its 128th call, and runs native methods for that. */
    private static final int WARM_UP_CALLS = 256;

    private Jvmti() {}

    /** Reloads a class of the JDK, unchanged. False if the JVM refuses. */
    static boolean retransform(HotSpot jvm, String className) {
        try (Arena arena = Arena.ofConfined()) {
            long out = arena.allocate(JAVA_LONG).address();
            if ((int) new NativeFunction(jvm.symbol("JNI_GetCreatedJavaVMs")).call(out, 1, 0) != 0) return false;
            long vm = wordAt(out);
            if (!succeeds(vm, GET_ENV, out, JNI_VERSION)) return false;
            long type = findClass(wordAt(out), arena.allocateFrom(className).address());
            if (type == 0 || !succeeds(vm, GET_ENV, out, JVMTI_VERSION)) return false;
            long capabilities =
                    arena.allocateFrom(JAVA_LONG, CAN_RETRANSFORM_CLASSES, 0).address();
            return succeeds(wordAt(out), ADD_CAPABILITIES, capabilities, 0)
                    && succeeds(
                            wordAt(out),
                            RETRANSFORM_CLASSES,
                            1,
                            arena.allocateFrom(JAVA_LONG, type).address());
        }
    }

    /** A local reference lasts only until this thread's next native method returns, so nothing may come between the two calls. */
    private static long findClass(long jni, long name) {
        NativeFunction newGlobalRef = function(jni, NEW_GLOBAL_REF);
        for (int i = 0; i < WARM_UP_CALLS; i++) newGlobalRef.call(jni, 0, 0); // With null, it does nothing.
        return newGlobalRef.call(jni, function(jni, FIND_CLASS).call(jni, name, 0), 0);
    }

    private static boolean succeeds(long environment, int function, long argument, long next) {
        return (int) function(environment, function).call(environment, argument, next) == 0;
    }

    @SuppressWarnings("restricted")
    private static long wordAt(long address) {
        return MemorySegment.ofAddress(address).reinterpret(Long.BYTES).get(JAVA_LONG, 0);
    }

    private static NativeFunction function(long environment, int index) {
        return new NativeFunction(wordAt(wordAt(environment) + (long) index * Long.BYTES));
    }
}
