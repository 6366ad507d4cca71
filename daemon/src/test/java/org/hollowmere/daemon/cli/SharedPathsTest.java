package org.hollowmere.daemon.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.hollowmere.attachment.Attachment;
import org.hollowmere.attachment.Treatment;
import org.hollowmere.daemon.share.Manifest;
import org.hollowmere.text.Problem;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class SharedPathsTest {
    private static final String LOCK = "Jorun Quillfeather,jquill,desk-17,09.01.2027 06:00,file:///opt/profile;";

    @TempDir
    Path root;

    private final List<String> told = new ArrayList<>();

    @Test
    void whatAFileManagerHidesIsLeftOutAtAnyDepthAndItsOwnerIsTold() throws Exception {
        write("case/fees.csv", "payee,sum");
        List<String> hidden = List.of(
                ".~lock.fees.csv#",
                "a/b/~$memo.docx",
                "a/.DS_Store",
                "fees.csv:Zone.Identifier",
                "fees.csv~",
                "Thumbs.db");
        for (String name : hidden) write("case/" + name, LOCK);
        write("case/.git/config", LOCK);
        write("case/renamed notes", "\0\5\26\7 https://corp.example");

        assertThat(namesBelow("case")).containsExactly("case/fees.csv");
        assertThat(told).hasSize(hidden.size() + 2).allMatch(line -> line.startsWith("Left out, since it is hidden"));
    }

    @Test
    void soIsWhatAFolderListsAsHidden() throws Exception {
        for (String name : List.of("memo.txt", "mine/a.txt", "inner/memo.txt", "inner/diary.txt"))
            write("case/" + name, "");
        write("case/.hidden", "mine\n");
        write("case/inner/.hidden", "diary.txt\n");

        assertThat(namesBelow("case")).containsExactly("case/inner/memo.txt", "case/memo.txt");
    }

    @Test
    void whatIsNamedIsSentEvenIfItIsHidden() throws Exception {
        write(".evidence/memo.txt", "The fee");
        write(".profile", "A line");

        assertThat(namesBelow(".evidence", ".profile")).containsExactly(".evidence/memo.txt", ".profile");
    }

    @Test
    void theOtherFilesAreSearchedForWhomAHiddenOneNames() throws Exception {
        write("case/fees.csv", "payee,sum,checked by\nharbour,4000,jquill\n");
        write("case/.~lock.fees.csv#", LOCK);

        assertThatThrownBy(() -> prepare("case")).hasMessageContainingAll("Nothing was sent", "jquill");
    }

    @Test
    void filesAreInTheOrderInWhichPeopleCount() throws Exception {
        for (String name : List.of("page-10", "Page-3", "page-01", "page-2")) write("c/" + name, "");

        assertThat(namesBelow("c")).containsExactly("c/page-01", "c/page-2", "c/Page-3", "c/page-10");
    }

    @Test
    void aLinkedFolderIsCalledWhatItsOwnerTyped() throws Exception {
        write("grievance of Jorun/inner/memo.txt", "The fee");
        Files.createSymbolicLink(root.resolve("papers"), root.resolve("grievance of Jorun"));

        assertThat(namesBelow("papers")).containsExactly("papers/inner/memo.txt");
    }

    @Test
    void whatIsLeftOutDoesNotCountTowardsTheLimit() throws Exception {
        for (int number = 0; number < Manifest.MAX_FILES; number++) {
            write("case/" + number, "");
            write("case/.git/" + number, "");
        }
        Files.createSymbolicLink(root.resolve("case/link"), root);
        assertThat(namesBelow("case")).hasSize(Manifest.MAX_FILES);

        write("case/one more", "");
        assertThatThrownBy(() -> namesBelow("case")).hasMessageContaining("1000 files");
    }

    @Test
    void aFileThatCannotBeCleanedGoesOnlyIfItsOwnerAgrees() throws Exception {
        Path letter = write("case/letter.rtf", "{\\rtf1 Text}");
        assertThatThrownBy(() -> prepare("case")).hasMessageContainingAll("Nothing was sent", "the original");

        assertThat(prepare("case", "--allow-hidden", letter.toString()))
                .extracting(Attachment::treatment)
                .containsExactly(Treatment.NOT_CLEANED);
    }

    @Test
    void anOptionThatMayHaveBeenGivenForACopySendsNoOriginal() throws Exception {
        Path broken = write("case/papers.zip", "PK\3\4 and no more");

        assertThatThrownBy(() -> prepare("case", "--allow-hidden", broken.toString()))
                .hasMessageContaining("Nothing was sent");
    }

    private List<Attachment> prepare(String folder, String... options) throws Problem {
        return CommandLine.populateCommand(new FileOptions(), options)
                .prepareForShare(SharedPaths.of(List.of(root.resolve(folder)), told::add), new Output());
    }

    private List<String> namesBelow(String... named) throws Problem {
        return SharedPaths.of(List.of(named).stream().map(root::resolve).toList(), told::add).files().stream()
                .map(found -> found.folders() + found.file().getFileName())
                .toList();
    }

    private Path write(String path, String content) throws IOException {
        Files.createDirectories(root.resolve(path).resolveSibling(""));
        return Files.writeString(root.resolve(path), content);
    }
}
