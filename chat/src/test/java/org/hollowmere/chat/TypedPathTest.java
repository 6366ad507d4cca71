package org.hollowmere.chat;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TypedPathTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(
            strings = {"plain", "Board's minutes.txt", "Ada's & Ben's (1)", "\"50%\" + $5 `x`", "back\\slash", "a%20b"})
    void aFileIsFoundHoweverATerminalQuotesIt(String name) throws Exception {
        Path file = Files.createFile(folder.resolve(name));
        String path = file.toString();
        String url = file.toUri().toString();
        for (String typed : List.of(
                path,
                "'" + path + "'",
                "\"" + path + "\"",
                "'" + path.replace("'", "'\\''") + "'",
                "'" + path.replace("'", "'\"'\"'") + "'",
                "\"" + path.replaceAll("[$`\"\\\\]", "\\\\$0") + "\"",
                "$'" + path.replaceAll("['\\\\]", "\\\\$0") + "'",
                "$'"
                        + path.replaceAll("['\\\\]", "\\\\$0")
                                .replace(" ", "\\040")
                                .replace("&", "\\x26") + "'",
                path.replaceAll("[^\\w/]", "\\\\$0"),
                url,
                url.replace("file://", "file://localhost"),
                "'" + url.replace("'", "'\\''") + "'"))
            assertThat(TypedPath.parse(typed)).as(typed).isEqualTo(file);
    }

    @Test
    void aNameThatExistsAsItIsTypedIsNotUnquoted() throws Exception {
        Files.createFile(folder.resolve("a b"));
        Path meant = Files.createFile(folder.resolve("a\\ b"));
        assertThat(TypedPath.parse(meant.toString())).isEqualTo(meant);
    }

    @Test
    void aNewNameKeepsItsApostrophesUnlessItIsQuoted() throws Exception {
        Path file = folder.resolve("Ada's and Ben's");
        assertThat(TypedPath.parse(file.toString())).isEqualTo(file);
        assertThat(TypedPath.parse("\"" + file + "\"")).isEqualTo(file);
        assertThat(TypedPath.parse(file.toString().replaceAll("[' ]", "\\\\$0")))
                .isEqualTo(file);
    }
}
