package org.hollowmere.chat;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import org.hollowmere.chat.FakeDrops.Fate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Unless {@code /forget} says that an address stays, it is nowhere on the disk. */
class ForgettingTest extends ThreePeople {
    ForgettingTest(@TempDir Path root) throws Exception {
        super(root);
    }

    @Test
    void aFormerMemberIsInNoListThatWasSentOrReceived() throws Exception {
        ben.adds(cem);
        ada.types("/group #desk ben cem", "Welcome", "/group #desk ben");
        ben.awaits(3);

        assertForgets(ada, "cem", cem);
        assertForgets(ben, "cem", cem);

        assertThat(ben.types("/add suspect " + cem.card(), "/to #desk", "/history"))
                .contains("whose members are now ada, you, someone forgotten.", "ada to #desk: Welcome");
    }

    @Test
    void aListThatIsYetToBeSentStillArrives() throws Exception {
        drops.fates.add(Fate.LOST);
        assertThatThrownBy(() -> ada.types("/group #desk ben cem")).hasMessageContaining("no receipt");
        ada.types("/group #desk ben");
        assertForgets(ada, "cem", cem);

        ben.awaits(2);
        assertThat(ben.types("/contacts")).contains("#desk: you, ada\n");
    }

    @Test
    void norIsSomeoneWhoseLeavingWasPassedOn() throws Exception {
        Person dan = person("dan");
        ada.adds(dan);
        dan.adds(ada, cem);
        ada.types("/group #desk cem");
        cem.awaits(1);
        ada.types("/group #desk cem dan");
        drops.waitingAt(cem.card()).clear();
        cem.types("/leave #desk");
        ada.typesUntil("] Stored for dan");
        assertThat(dan.awaits(2)).contains("which cem has left.");

        assertForgets(dan, "cem", cem);

        assertThat(dan.types("/to #desk", "/history")).contains("which someone forgotten has left.");
    }

    @Test
    void aFounderStaysWhileTheirGroupDoesAndThenIsInNoGroupsKey() throws Exception {
        ben.adds(cem);
        ada.types("/group #desk ben cem", "/group #desk cem");
        ben.awaits(2);
        ben.types("/delete 1", "/delete 2");
        drops.waitingAt(cem.card()).removeLast();
        cem.awaits(1);
        cem.types("/to #desk", "Late");
        assertThat(ben.awaits(1)).contains("to a group that you are not both in: Late");

        assertThat(ben.types("/forget ada")).contains("Their address stays, as stranger-1, for a group's sake.");
        ben.types("/forget #desk");
        assertForgets(ben, "stranger-1", ada);

        assertThat(ben.types("/to cem", "/history")).contains("to a group that you are not both in: Late");
    }

    private static void assertForgets(Person owner, String name, Person forgotten) throws Exception {
        assertThat(owner.types("/forget " + name)).contains("Erased " + name).doesNotContain("stays");
        try (var files = Files.list(owner.data().resolve("chat"))) {
            for (Path file : files.toList()) {
                String content = Files.readString(file, ISO_8859_1);
                assertThat(content.contains(forgotten.card())
                                || content.contains(FakeDrops.addressOf(forgotten.card())))
                        .as(file.toString())
                        .isFalse();
            }
        }
    }
}
