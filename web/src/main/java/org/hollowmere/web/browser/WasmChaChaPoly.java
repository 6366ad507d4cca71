package org.hollowmere.web.browser;

import static org.hollowmere.core.crypto.Crypto.KEY;
import static org.hollowmere.core.crypto.Crypto.TAG;

import org.hollowmere.core.crypto.Primitives;

/** ChaCha20-Poly1305 in the memory of libsodium's WebAssembly build. */
final class WasmChaChaPoly implements Primitives.ChaChaPoly {
    /** The key, the nonce and some padding come before the text in the module's memory. */
    private static final int TEXT = 48;

    @Override
    public void seal(byte[] key, long nonce, byte[] buffer, int offset, int clear, int length) {
        int at = load(key, nonce, buffer, offset, clear + length);
        SodiumModule.seal(at, at + KEY, at + TEXT, clear, length);
        unload(at, buffer, offset, clear, length + TAG);
    }

    @Override
    public boolean open(byte[] key, long nonce, byte[] buffer, int offset, int clear, int length) {
        if (length < 0) return false;
        int at = load(key, nonce, buffer, offset, clear + length + TAG);
        int status = SodiumModule.open(at, at + KEY, at + TEXT, clear, length + TAG);
        unload(at, buffer, offset, clear, length);
        return status == 0;
    }

    @Override
    public void xorKeystream(byte[] key, long nonce, byte[] buffer, int offset, int length) {
        int at = load(key, nonce, buffer, offset, length);
        SodiumModule.xor(at, at + KEY, at + TEXT, length);
        unload(at, buffer, offset, 0, length);
    }

    private static int load(byte[] key, long nonce, byte[] buffer, int offset, int length) {
        int at = SodiumModule.scratch(TEXT + length + TAG);
        SodiumModule.put(at, Primitives.sized(key, KEY), 0, KEY);
        SodiumModule.putNonce(at + KEY, (int) nonce, (int) (nonce >>> 32));
        SodiumModule.put(at + TEXT, buffer, offset, length);
        return at;
    }

    private static void unload(int at, byte[] buffer, int offset, int clear, int length) {
        SodiumModule.get(at + TEXT + clear, buffer, offset + clear, length);
        SodiumModule.wipe(at, TEXT + clear + length);
    }
}
