package org.hollowmere.web.jdk.security;

public final class BrowserMessageDigest {
    private BrowserMessageDigest() {}

    /** Its time does not depend on where they differ. */
    public static boolean isEqual(byte[] left, byte[] right) {
        if (left.length != right.length) return false;
        int difference = 0;
        for (int i = 0; i < left.length; i++) difference |= left[i] ^ right[i];
        return difference == 0;
    }
}
