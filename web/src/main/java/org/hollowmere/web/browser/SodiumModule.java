package org.hollowmere.web.browser;

import java.util.Objects;
import org.teavm.jso.JSBody;
import org.teavm.jso.JSObject;
import org.teavm.jso.typedarrays.Int8Array;

/** libsodium's WebAssembly module, as {@code sodium.js} offers it. Addresses are in that module's memory. */
final class SodiumModule {
    private SodiumModule() {}

    static void put(int at, byte[] from, int offset, int length) {
        Objects.checkFromIndexSize(offset, length, from.length);
        copyIn(at, Int8Array.fromJavaArray(from), offset, length);
    }

    static void get(int at, byte[] to, int offset, int length) {
        Objects.checkFromIndexSize(offset, length, to.length);
        copyOut(at, Int8Array.fromJavaArray(to), offset, length);
    }

    @JSBody(params = "name", script = "return hollowmere.sodium.find(name);")
    static native JSObject function(String name);

    @JSBody(
            params = {"code", "a", "b", "c", "d", "e", "f"},
            script = "return code(a, b, c, d, e, f) | 0;")
    static native int call(JSObject code, int a, int b, int c, int d, int e, int f);

    /** The same memory each time, until a larger piece is asked for. */
    @JSBody(params = "size", script = "return hollowmere.sodium.scratch(size);")
    static native int scratch(int size);

    @JSBody(
            params = {"at", "length"},
            script = "hollowmere.sodium.wipe(at, length);")
    static native void wipe(int at, int length);

    @JSBody(
            params = {"at", "low", "high"},
            script = "hollowmere.sodium.putNonce(at, low, high);")
    static native void putNonce(int at, int low, int high);

    @JSBody(
            params = {"key", "nonce", "at", "clear", "length"},
            script = "hollowmere.sodium.seal(key, nonce, at, clear, length);")
    static native void seal(int key, int nonce, int at, int clear, int length);

    @JSBody(
            params = {"key", "nonce", "at", "clear", "length"},
            script = "return hollowmere.sodium.open(key, nonce, at, clear, length);")
    static native int open(int key, int nonce, int at, int clear, int length);

    @JSBody(
            params = {"key", "nonce", "at", "length"},
            script = "hollowmere.sodium.xor(key, nonce, at, length);")
    static native void xor(int key, int nonce, int at, int length);

    @JSBody(
            params = {"at", "from", "offset", "length"},
            script = "hollowmere.sodium.copyIn(at, from, offset, length);")
    private static native void copyIn(int at, Int8Array from, int offset, int length);

    @JSBody(
            params = {"at", "to", "offset", "length"},
            script = "hollowmere.sodium.copyOut(at, to, offset, length);")
    private static native void copyOut(int at, Int8Array to, int offset, int length);
}
