package org.hollowmere.daemon.jvm;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** A C function of up to three integers or pointers. Every 64-bit calling convention ignores the arguments left over. */
@SuppressWarnings("restricted")
final class NativeFunction {
    private static final MethodHandle ANY =
            Linker.nativeLinker().downcallHandle(FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG));

    private final MethodHandle handle;

    NativeFunction(long address) {
        handle = ANY.bindTo(MemorySegment.ofAddress(address));
    }

    static NativeFunction inLibc(String name) {
        return new NativeFunction(
                Linker.nativeLinker().defaultLookup().findOrThrow(name).address());
    }

    long call(long first, long second, long third) {
        try {
            return (long) handle.invokeExact(first, second, third);
        } catch (Throwable cause) {
            throw new LinkageError("a native call failed", cause);
        }
    }
}
