package org.hollowmere.daemon.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.hollowmere.attachment.Attachment;
import org.hollowmere.attachment.Treatment;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Nothing that is uncleaned or hidden leaves unless its owner agrees, for that file. */
class FileOptionsTest {
    @TempDir
    private Path folder;

    @Test
    void theOptionAgreesOnlyForTheFileThatItNames() throws Exception {
        Path one = Files.write(folder.resolve("one.dat"), new byte[9]);
        Path other = Files.write(folder.resolve("other.dat"), new byte[9]);
        FileOptions options = CommandLine.populateCommand(new FileOptions(), "--allow-hidden", folder + "/./one.dat");

        assertThat(options.prepareWithoutAsking(one).name()).isEqualTo("file-1.bin");
        assertThatThrownBy(() -> options.prepare(List.of(one, other), new Output(), _ -> false))
                .hasMessageContainingAll("other.dat", "cannot be checked");
    }

    @Test
    void aCopyThatNamesTheAuthorOfAnotherFileIsOnlyPartlyCleaned() throws Exception {
        Path notes = Files.writeString(folder.resolve("a.html"), "<html>Ask Jo Bloggs");
        Path page = Files.writeString(folder.resolve("b.html"), "<html><meta name=author content='Jo Bloggs'>Minutes");

        assertThat(new FileOptions().prepare(List.of(notes, page), new Output(), _ -> true))
                .extracting(Attachment::treatment)
                .containsExactly(Treatment.PARTLY_CLEANED, Treatment.CLEANED);
    }

    @Test
    void plainTextIsSearchedForTheAuthorOfALaterFile() throws Exception {
        Path notes = Files.writeString(folder.resolve("notes.txt"), " ".repeat(65_530) + "jo.bloggs@corp");
        Path page = Files.writeString(folder.resolve("a.html"), "<html><meta name=author content='Jo Bloggs'>Minutes");
        var asked = new ArrayList<String>();

        assertThat(new FileOptions().prepare(List.of(notes), new Output(), _ -> false))
                .hasSize(1);
        assertThatThrownBy(() -> new FileOptions().prepare(List.of(notes, page), new Output(), _ -> false))
                .hasMessageContainingAll("notes.txt", "Jo Bloggs");
        assertThat(new FileOptions().prepare(List.of(notes, page), new Output(), asked::add))
                .hasSize(2);
        assertThat(asked).singleElement().asString().contains("notes.txt", "Jo Bloggs");
    }
}
