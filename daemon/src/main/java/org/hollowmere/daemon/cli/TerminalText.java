package org.hollowmere.daemon.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.hollowmere.text.Wrapping;
import org.jline.terminal.spi.SystemStream;
import org.jline.terminal.spi.TerminalProvider;

/** Applies {@link Wrapping} at the width of the terminal. */
final class TerminalText {
    private static final TerminalProvider TERMINALS = loadProvider();

    private TerminalText() {}

    /** A pipe or a file has no width, so its lines stay whole. */
    static String forStandardOutput(String lines, String margin) {
        return Wrapping.layOut(lines, margin, columns());
    }

    /** A terminal on a serial line does not say. */
    private static int columns() {
        if (!TERMINALS.isSystemStream(SystemStream.Output)) return Integer.MAX_VALUE;
        int columns = TERMINALS.systemStreamWidth(SystemStream.Output);
        return columns > 0 ? columns : Wrapping.USUAL_COLUMNS;
    }

    private static TerminalProvider loadProvider() {
        try {
            return TerminalProvider.load("ffm");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
