package org.hollowmere.web.jdk.util;

public final class BrowserHexFormat {
    public static BrowserHexFormat of() {
        return new BrowserHexFormat();
    }

    public byte[] parseHex(CharSequence text) {
        if (text.length() % 2 != 0) throw new IllegalArgumentException("an odd number of digits");
        byte[] bytes = new byte[text.length() / 2];
        for (int i = 0; i < bytes.length; i++)
            bytes[i] = (byte) (digit(text.charAt(2 * i)) << 4 | digit(text.charAt(2 * i + 1)));
        return bytes;
    }

    public String formatHex(byte[] bytes) {
        var text = new StringBuilder();
        for (byte each : bytes)
            text.append(Character.forDigit(each >> 4 & 15, 16)).append(Character.forDigit(each & 15, 16));
        return text.toString();
    }

    private static int digit(char character) {
        int value = character < 128 ? Character.digit(character, 16) : -1;
        if (value < 0) throw new NumberFormatException("not a hexadecimal digit");
        return value;
    }
}
