package org.hollowmere.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TextTest {
    private static final Pattern USE =
            Pattern.compile("Text\\s*\\.(of|problem)\\(\\s*\"(\\w+[a-z])\"|\\{\\{(t)\\.(\\w+)}}");

    @Test
    void everyKeyThatIsUsedHasATextAndEveryProblemHasAHint() throws IOException {
        var used = new TreeSet<String>();
        try (var modules = Files.list(Path.of(".."))) {
            for (Path file : modules.flatMap(TextTest::sources).toList()) {
                USE.matcher(Files.readString(file, ISO_8859_1)).results().forEach(use -> {
                    if (use.group(3) != null) used.add(use.group(4));
                    else used.add((use.group(1).equals("problem") ? "problem_" : "") + use.group(2));
                });
            }
        }
        Set<String> keys = new TreeSet<>(Text.all().keySet());
        keys.addAll(TranslationsTest.read(TranslationsTest.WEB.resolve("text.properties"))
                .keySet());
        assertThat(used).hasSizeGreaterThan(100).isSubsetOf(keys);
        assertThat(keys)
                .filteredOn(key -> key.matches("problem_.*(?<!_hint)"))
                .allMatch(key -> keys.contains(key + "_hint"));
    }

    @SuppressWarnings("StreamResourceLeak") // flatMap closes it.
    private static Stream<Path> sources(Path module) {
        Path main = module.resolve("src/main");
        try {
            return Files.isDirectory(main) ? Files.walk(main).filter(Files::isRegularFile) : Stream.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Test
    void aStrangersTextCannotControlATerminal() {
        assertThat(Text.printable("a\r\nb\tc\033[2J" + Character.toString(0x202e)))
                .isEqualTo("a\nb\tc?[2J?");
    }
}
