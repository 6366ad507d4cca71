package org.hollowmere.cleaner.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;

/** Checks the header of a JPEG 2000 picture (ITU-T T.800, A.5.1). Its decoder makes tables for every tile that is claimed there. */
final class Jpeg2000 {
    private static final String BOX = "jp2c";

    /** The markers SOC and SIZ. */
    private static final String START = "\u00ffO\u00ffQ";

    private static final int MAX_TILES = 65_535;
    private static final int MIN_TILE_BYTES = 14;

    private Jpeg2000() {}

    /** Whether the file is too short for the tiles that it claims. Each has its markers, and a packet for each component. */
    static boolean claimsTooMuch(byte[] file) {
        // A PDF may have the stream without a box around it.
        int start = (BOX + new String(file, ISO_8859_1)).indexOf(BOX + START);
        if (start < 0) return false;
        ByteBuffer sizes = ByteBuffer.wrap(file).position(start + 8).slice();
        double tiles = tilesAlong(sizes, 0) * tilesAlong(sizes, 4);
        return tiles > MAX_TILES || tiles * (MIN_TILE_BYTES + sizes.getChar(32)) > file.length;
    }

    private static double tilesAlong(ByteBuffer sizes, int side) {
        double extent = Integer.toUnsignedLong(sizes.getInt(side) - sizes.getInt(side + 24));
        return Math.ceil(extent / Math.max(1, sizes.getInt(side + 16)));
    }
}
