package org.hollowmere.newsroom.admin;

import io.nayuki.qrcodegen.QrCode;
import java.util.Locale;

/** Draws QR codes. */
final class QrCodes {
    private static final int QUIET_ZONE = 4;

    private QrCodes() {}

    /** In capitals, for which QR codes have a denser encoding. */
    static String svg(String link) {
        QrCode code = QrCode.encodeText(link.toUpperCase(Locale.ROOT), QrCode.Ecc.MEDIUM);
        var squares = new StringBuilder();
        for (int y = 0; y < code.size; y++) {
            for (int x = 0; x < code.size; x++) {
                if (code.getModule(x, y)) squares.append("M" + (x + QUIET_ZONE) + "," + (y + QUIET_ZONE) + "h1v1h-1z");
            }
        }
        return """
                <svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %1$s %1$s" shape-rendering="crispEdges">
                <rect width="100%%" height="100%%" fill="#fff"/><path d="%2$s"/></svg>
                """.formatted(code.size + 2 * QUIET_ZONE, squares);
    }
}
