package org.hollowmere.cleaner.formats;

import java.io.IOException;
import java.util.Arrays;
import java.util.Optional;
import java.util.UUID;
import org.hollowmere.fuzz.Input;
import org.hollowmere.fuzz.Target;

/**
 * The cleaners that read bytes themselves. A file's kind is told in the source's own process, so that must never fail. A
 * cleaner may, which holds the file back. But a copy that it has made must have nothing left to remove.
 */
public final class AttachmentTarget implements Target {
    @Override
    public void run(Input in) {
        byte[] file = in.rest();
        Format format = Format.of(file);
        if (format.family() == Format.Family.MAIL) Mail.findings(file);
        clean(file, format).ifPresent(copy -> {
            if (!Arrays.equals(copy, clean(copy, format).orElse(copy))) throw new AssertionError("it was not clean");
        });
    }

    private static Optional<byte[]> clean(byte[] file, Format format) {
        try {
            if (format.family() != Format.Family.SVG) return Animations.clean(file, format.ending());
            return Optional.of(Markup.cleanSvg(file, new Cleaning(new Scratch(new UUID(0, 0))))
                    .bytes());
        } catch (IOException | RuntimeException _) {
            return Optional.empty();
        }
    }
}
