package org.hollowmere.node.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.text.Problem;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataDirectoryTest {
    private DataDirectory directory;

    @BeforeEach
    void choose(@TempDir Path root) {
        directory = new DataDirectory(root.resolve("new/data"));
    }

    @Test
    void damagedKeysAreKeptWhileHostsMayHaveTheirMail() throws Exception {
        var _ = directory.destinationKeys("box");
        Files.writeString(directory.hostsFile("box"), "a token");
        Files.writeString(directory.destinationKeyFile("box"), "damaged");

        assertThatThrownBy(() -> directory.deleteKeys("box")).hasMessageContaining("nothing was deleted");
        assertThat(directory.destinationKeyFile("box")).hasContent("damaged");

        directory.deleteKeys("box", true);
        assertThat(directory.isMailbox("box")).isFalse();
    }

    @Test
    void aNameThatHasLostItsKeysTakesNoOthers(@TempDir Path folder) throws Exception {
        var own = new DataDirectory(folder);
        var keys = own.destinationKeys("box");
        var _ = own.destinationKeys("site");
        byte[] export = own.exportKeys("box");
        Files.delete(own.destinationKeyFile("box"));

        assertThatThrownBy(() -> own.importKeys("box", own.exportKeys("site")))
                .hasMessageContaining("not the keys that box had");

        own.importKeys("box", export);
        assertThat(own.destinationKeys("box")).isEqualTo(keys);
    }

    @Test
    void keysAreReadableOnlyByTheirOwner() throws Exception {
        Seed keys = directory.destinationKeys("desk");

        assertThat(directory.destinationKeys("desk")).isEqualTo(keys).isNotEqualTo(directory.destinationKeys("other"));
        assertThat(permissions(directory.destinationKeyFile("desk"))).isEqualTo("rw-------");
        assertThat(permissions(directory.root())).isEqualTo("rwx------");
    }

    @Test
    void concurrentStartsAgreeOnOneIdentity() throws Exception {
        try (var threads = Executors.newFixedThreadPool(8)) {
            var results = threads.invokeAll(Collections.<Callable<Seed>>nCopies(8, directory::routerIdentity));
            assertThat(results.stream().map(Future::resultNow)).containsOnly(directory.routerIdentity());
        }
    }

    @Test
    void detectsAnyChangedByteOrTruncationAndLeavesTheFileAlone() throws Exception {
        directory.routerIdentity();
        Path file = directory.root().resolve("router.key");
        byte[] good = Files.readAllBytes(file);
        for (int at = 0; at < good.length; at++) {
            byte[] changed = good.clone();
            changed[at] ^= 1;
            for (byte[] damaged : new byte[][] {changed, Arrays.copyOf(good, at)}) {
                Files.write(file, damaged);
                assertThatThrownBy(directory::routerIdentity)
                        .isInstanceOf(Problem.class)
                        .hasMessageContaining("damaged");
                assertThat(file).hasBinaryContent(damaged);
            }
        }
    }

    @Test
    void doesNotGiveAMailboxANewAddressWhenItsKeyIsLost() throws Exception {
        PrivateFiles.create(directory.mailFile("tips"), new byte[1]);

        assertThatThrownBy(() -> directory.destinationKeys("tips")).hasMessageContaining("lost its key");
        assertThat(directory.destinationKeyFile("tips")).doesNotExist();
    }

    @Test
    void aNameWhoseKeyIsLostGetsNoNewAddressUntilItIsDeleted() throws Exception {
        Seed keys = directory.destinationKeys("site");
        byte[] exported = directory.exportKeys("site");
        Path file = directory.destinationKeyFile("site");
        Files.delete(file);
        Files.delete(directory.root().resolve("destinations"));
        assertThatThrownBy(() -> directory.destinationKeys("site")).hasMessageContaining("lost its key");

        directory.importKeys("site", exported);
        assertThat(directory.destinationKeys("site")).isEqualTo(keys);

        Files.delete(file);
        directory.deleteKeys("site");
        assertThat(directory.destinationKeys("site")).isNotEqualTo(keys);
    }

    @Test
    void importedKeysThatAreLostBeforeTheirFirstUseAreNotReplaced() throws Exception {
        directory.destinationKeys("original");
        directory.importKeys("site", directory.exportKeys("original"));
        Files.delete(directory.destinationKeyFile("site"));

        assertThatThrownBy(() -> directory.destinationKeys("site")).hasMessageContaining("lost its key");
    }

    @Test
    void theAdviceOnDamagedKeysFreesTheirName() throws Exception {
        Seed keys = directory.destinationKeys("site");
        Files.writeString(directory.destinationKeyFile("site"), "junk");
        assertThatThrownBy(() -> directory.destinationKeys("site"))
                .isInstanceOfSatisfying(
                        Problem.class, problem -> assertThat(problem.hint()).contains("keys delete"));

        directory.deleteKeys("site");
        assertThat(directory.destinationKeys("site")).isNotEqualTo(keys);
    }

    @Test
    void damagedKeysCanBeImportedOverAndAreKeptUntilTheNameIsDeleted() throws Exception {
        Seed keys = directory.destinationKeys("tips");
        byte[] exported = directory.exportKeys("tips");
        PrivateFiles.create(directory.mailFile("tips"), new byte[1]);
        Path file = Files.writeString(directory.destinationKeyFile("tips"), "junk");

        directory.importKeys("tips", exported);
        assertThat(directory.destinationKeys("tips")).isEqualTo(keys);
        assertThat(file.resolveSibling("tips.key.damaged")).hasContent("junk");

        Files.delete(directory.mailFile("tips"));
        directory.deleteKeys("tips");
        assertThat(file.resolveSibling("tips.key.damaged")).doesNotExist();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aMailboxCanGiveUpUnusableKeysAndKeepItsMail(boolean lost) throws Exception {
        Seed keys = directory.destinationKeys("tips");
        PrivateFiles.create(directory.mailFile("tips"), new byte[1]);
        assertThatThrownBy(() -> directory.deleteKeys("tips")).hasMessageContaining("needs its keys");
        Path file = Files.writeString(directory.destinationKeyFile("tips"), "junk");
        if (lost) Files.delete(file);

        directory.deleteKeys("tips");
        assertThat(directory.destinationKeys("tips")).isNotEqualTo(keys);
        assertThat(directory.mailFile("tips")).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void deletingKeysLeavesALinkedCopyWhole(boolean symbolic, @TempDir Path backups) throws Exception {
        directory.destinationKeys("site");
        byte[] keys = directory.exportKeys("site");
        Path file = directory.destinationKeyFile("site");
        Path copy = Files.move(file, backups.resolve("site.key"));
        if (symbolic) Files.createSymbolicLink(file, copy);
        else Files.createLink(file, copy);

        directory.deleteKeys("site");

        assertThat(copy).hasBinaryContent(keys);
        assertThat(directory.destinationNames()).isEmpty();
    }

    @Test
    void deletingKeysOverwritesThemEvenIfACrashLeftTheirDraft() throws Exception {
        directory.destinationKeys("site");
        Path file = directory.destinationKeyFile("site");
        Files.createLink(file.resolveSibling(".1.draft"), file);

        try (var stillOpen = Files.newInputStream(file)) {
            directory.deleteKeys("site");
            assertThat(stillOpen.readAllBytes()).containsOnly(0);
        }
    }

    @Test
    void ignoresADamagedPeersFile() throws Exception {
        directory.savePeers(new byte[] {1, 2, 3});
        assertThat(directory.savedPeers()).containsExactly(1, 2, 3);

        Files.writeString(directory.root().resolve("peers"), "junk");
        assertThat(directory.savedPeers()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "..", "../router", "a/b", ".hidden", "-x", "a\n"})
    void refusesNamesThatCouldLeaveTheDirectory(String name) {
        assertThatThrownBy(() -> directory.destinationKeys(name)).isInstanceOf(Problem.class);
    }

    private static String permissions(Path path) throws Exception {
        return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
    }
}
