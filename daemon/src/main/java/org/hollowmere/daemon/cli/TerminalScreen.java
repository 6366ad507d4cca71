package org.hollowmere.daemon.cli;

import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.hollowmere.chat.Screen;
import org.hollowmere.daemon.config.Decoding;
import org.hollowmere.text.Problem;
import org.jline.reader.EndOfFileException;
import org.jline.reader.LineReader;
import org.jline.reader.LineReaderBuilder;
import org.jline.reader.UserInterruptException;
import org.jline.reader.impl.DefaultParser;
import org.jline.terminal.TerminalBuilder;
import org.jspecify.annotations.Nullable;

/** A line editor, above which messages appear. Several lines that are pasted at once are one line of input. */
final class TerminalScreen implements Screen, Closeable {
    private final LineReader editor;
    private volatile String prompt = "";

    TerminalScreen() throws IOException {
        var terminal = TerminalBuilder.builder()
                .provider("ffm")
                .dumb(true)
                .encoding(StandardCharsets.UTF_8)
                .build();
        editor = LineReaderBuilder.builder()
                .terminal(terminal)
                .parser(new DefaultParser().quoteChars(new char[0]).escapeChars(new char[0]))
                .option(LineReader.Option.DISABLE_EVENT_EXPANSION, true)
                .option(LineReader.Option.INSERT_TAB, true)
                .build();
    }

    @Override
    public @Nullable String readLine() throws Problem {
        try {
            return Decoding.checked(editor.readLine(prompt + "> "), "That line");
        } catch (UserInterruptException | EndOfFileException _) {
            return null;
        }
    }

    @Override
    public void show(String text) {
        editor.printAbove(text);
    }

    @Override
    public String layOut(String message) {
        return TerminalText.forStandardOutput(message, MARGIN);
    }

    @Override
    public void setPrompt(String name) {
        prompt = name;
    }

    @Override
    public boolean isInteractive() {
        return true;
    }

    @Override
    public void close() throws IOException {
        editor.getTerminal().close();
    }
}
