package org.hollowmere.chat;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.hollowmere.chat.MemberList.Member;
import org.hollowmere.client.Event;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ada adds Dan to her group and Cem leaves it, each before they have read of the other's change. */
class CrossedChangesTest extends ThreePeople {
    private final Person dan;

    CrossedChangesTest(@TempDir Path root) throws Exception {
        super(root);
        dan = person("dan");
        ada.adds(dan);
        dan.adds(ada);
        ada.types("/group #desk ben cem");
        cem.awaits(1);
        drops.showsOnlyOnFetch = true;
    }

    @ParameterizedTest
    @ValueSource(strings = {"/contacts", "/block #desk", "/block ada"})
    void aLeaverTellsANewcomerWhoseListWasWaiting(String first) throws Exception {
        ada.types("/group #desk ben cem dan");

        cem.types(first, "/leave #desk");

        assertThat(drops.waitingAt(ben.card())).as("two lists, and one leaving").hasSize(3);
        assertThatDanSparesCem();
    }

    @Test
    void aFounderTellsANewcomerOfALeavingThatWasWaiting() throws Exception {
        cem.types("/leave #desk");

        ada.types("/group #desk ben cem dan");

        assertThatDanSparesCem();
    }

    @Test
    void ifTheMailCannotBeReadTheLeaverIsToldAndTheNextRunGoesOn() throws Exception {
        ada.types("/group #desk ben cem dan");
        drops.refusesFetch = true;

        assertThat(cem.types("/leave #desk")).endsWith(CatchUp.UNFINISHED);
        assertThatThrownBy(() -> cem.types("/forget #desk")).hasMessageContaining("nothing was erased");

        drops.refusesFetch = false;
        assertThat(cem.types()).doesNotContain(CatchUp.UNFINISHED);
        assertThatDanSparesCem();
        assertThat(cem.types("/forget #desk")).startsWith("Erased");
    }

    @Test
    void aLaterListDoesNotShowWhenTheLeaverIsOnline() throws Exception {
        cem.types("/leave #desk");
        drops.waitingAt(ada.card()).clear();
        ada.types("/group #desk ben cem dan", "/to cem", "Are you there?");
        drops.showsOnlyOnFetch = false;

        cem.awaits(1);

        assertThat(drops.waitingAt(dan.card())).as("the list alone").hasSize(1);
        assertThat(drops.waitingAt(ada.card())).isEmpty();
    }

    @Test
    void aFounderCannotHaveALeaverWriteToAnyNumberOfCards() throws Exception {
        byte[] sent = Base64.getDecoder()
                .decode((String) drops.waitingAt(ben.card()).getFirst().get("data"));
        Post founding = Post.of(new Event.Message("", "", 0, sent, false));
        Member own = MemberList.parse(founding.data())
                .find(FakeDrops.addressOf(cem.card()))
                .orElseThrow();
        var victims = new ArrayList<String>();
        for (long id = 1; id <= 5; id++) {
            var members = new ArrayList<>(List.of(own));
            while (members.size() < MemberList.MAX_MEMBERS) {
                victims.add(drops.start(root.resolve("victim-" + victims.size())));
                members.add(new Member(Card.parse(victims.getLast()), id));
            }
            byte[] list = new MemberList(List.of(id), members).toBytes();
            var post = new Post("list-" + id, Post.Kind.MEMBERS, founding.group(), 0, List.of(), "#desk", 0, 1, list);
            drops.inject(cem.card(), FakeDrops.addressOf(ada.card()), post.toBytes());
        }

        cem.types("/leave #desk");

        assertThat(victims).filteredOn(it -> !drops.waitingAt(it).isEmpty()).hasSize(57);
    }

    /** Neither Ada nor Cem runs again. */
    private void assertThatDanSparesCem() throws Exception {
        drops.showsOnlyOnFetch = false;
        dan.awaits(drops.waitingAt(dan.card()).size());
        int waiting = drops.waitingAt(cem.card()).size();

        dan.types("/to #desk", "Hello");

        assertThat(drops.waitingAt(cem.card())).hasSize(waiting);
        assertThat(ben.typesUntil("Hello")).contains("to #desk: Hello");
    }
}
