package org.hollowmere.chat;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A path has its owner's name in it, and the file's, which {@code /file} keeps back. */
@Tag("slow")
class DraggedFileTest extends ThreePeople {
    DraggedFileTest(@TempDir Path root) throws Exception {
        super(root);
    }

    @Test
    void aPathThatIsDraggedWithoutTheCommandIsNotSent() throws Exception {
        String shown = ada.typesUntil(
                "Stored",
                "/to ben",
                "'/home/lindqvist/Board'\\''s minutes.pdf' ",
                "'/home/lindqvist/a.pdf' '/home/lindqvist/b.pdf' ",
                "$'/home/lindqvist/\\303\\274.pdf'",
                "file:///home/lindqvist/a%20b.pdf",
                "\"C:\\Users\\lindqvist\\a b.pdf\"",
                "C:\\Users\\lindqvist\\a.pdf",
                "\"/tmp\" is where it was");

        assertThat(shown).contains("Put /file before it");
        assertThat(ben.awaits(1)).contains("is where it was").doesNotContain("lindqvist");
    }

    @Test
    void aScriptMaySendOneAsAText() throws Exception {
        ada.types("/to ben", "'/var/log/full'");

        assertThat(ben.awaits(1)).contains("'/var/log/full'");
    }
}
