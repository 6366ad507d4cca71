package org.hollowmere.node.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.hollowmere.core.networkfile.NetworkFile;
import org.hollowmere.core.networkfile.TestKeepers;
import org.hollowmere.node.BootstrapFile;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NetworkFilesTest {
    private final TestKeepers keepers = new TestKeepers(1);
    private final TestKeepers others = new TestKeepers(2);
    private final List<String> remarks = new ArrayList<>();

    @TempDir
    Path folder;

    @Test
    void theNewestIsChosenWhereverItIs() throws Exception {
        assertThat(choose(keepers.file(3), keepers.file(2), null)).contains(keepers.file(3));
        assertThat(choose(keepers.file(1), keepers.file(2), null)).contains(keepers.file(2));
        assertThat(choose(keepers.file(1), keepers.file(2), keepers.file(3))).contains(keepers.file(3));
        assertThat(choose(null, null, null)).isEmpty();
        assertThat(remarks).isEmpty();
    }

    @Test
    void anOlderFileThatIsNamedIsRefusedAndTheProgramGoesOn() throws Exception {
        assertThat(choose(null, keepers.file(2), keepers.file(1))).contains(keepers.file(2));
        assertThat(remarks).singleElement().asString().contains("refused", "older than edition 1.2");
    }

    @Test
    void aNamedFileOfOtherKeepersIsRefused() {
        assertThatThrownBy(() -> choose(keepers.file(1), null, others.file(2))).hasMessageContaining("forged");
        assertThatThrownBy(() -> choose(null, keepers.file(1), others.file(2))).hasMessageContaining("forged");
    }

    @Test
    void aNewPackageReplacesKeepersWhoHaveLostTheirKeys() throws Exception {
        assertThat(choose(others.file(1), keepers.file(9), null)).contains(others.file(1));
    }

    @Test
    void asABootstrapListItGivesItsCardsWhateverItsDate() throws Exception {
        NetworkFile expired = keepers.file(keepers.listing(1, 0, 3));
        assertThat(BootstrapFile.read(write(expired), keepers.crypto))
                .isEqualTo(expired.listing().cards());
    }

    private Optional<NetworkFile> choose(
            @Nullable NetworkFile packaged, @Nullable NetworkFile kept, @Nullable NetworkFile named) throws Exception {
        return NetworkFiles.choose(
                Optional.ofNullable(packaged),
                Optional.ofNullable(kept),
                named == null ? null : write(named),
                false,
                remarks::add);
    }

    private Path write(NetworkFile file) throws Exception {
        return Files.writeString(folder.resolve("network"), file.toText());
    }
}
