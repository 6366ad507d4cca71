package org.hollowmere.daemon.libraries;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.daemon.libraries.ScriptedRouter.textOf;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.hollowmere.client.Fields;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The order of what the libraries send, and the fate of a request's answer. */
class SendsAndRequestsIT extends ScriptedCases {
    @ForHandlers
    void anAnswerThatIsReadAtItsRequestsTimeoutIsShown(Library library) throws Exception {
        start(library, "file");
        puppet.tell("read; request them question 1");
        answerWhileFrozen(router.next("send"));
    }

    @Test
    void anAnswerThatIsReadAsItsRequestIsCancelledIsShown() throws Exception {
        start(Library.PYTHON, "file");
        puppet.tell("read; request them question 1000");
        Fields question = router.next("send");
        puppet.tell("cancel request 1");
        answerWhileFrozen(question);
    }

    @ForHandlers
    void aRequestThatHasTimedOutLeavesItsStreamOpenForTheAnswer(Library library) throws Exception {
        start(library, "live");
        puppet.tell("read; request them question 0.5");
        Fields question = router.next("send");
        router.deliver(question);
        assertThat(puppet.line()).isEqualTo("question failed timeout");

        assertThat(router.drain(puppet)).isEmpty();
        router.show("them", question.text("stream"), 0, "late", live());
        assertThat(puppet.line()).isEqualTo("got late");
    }

    @ForHandlers
    void aRepeatedKeyedRequestGetsTheAnswerToTheFirst(Library library) throws Exception {
        start(library, "file");
        puppet.tell("request them question 0.5 key");
        Fields first = router.next("send");
        router.deliver(first);
        assertThat(puppet.line()).isEqualTo("question failed timeout");
        puppet.tell("request them question 60 key");
        router.deliver(router.next("send"));

        router.show("them", "in-1", 0, "answer", "answers", first.text("stream"));
        assertThat(puppet.line()).isEqualTo("got answer");
    }

    @ForHandlers
    void aRepeatedKeyedRequestGetsTheFirstAnswerThatHasComeAlready(Library library) throws Exception {
        start(library, "file");
        String label = askInVain();
        router.show("them", "in-1", 0, "one", "answers", label);
        router.drain(puppet);
        puppet.tell("request them question 60 key");
        router.deliver(router.next("send"));
        router.show("them", "in-1", 1, "two", "answers", label);

        assertThat(puppet.lines(2)).containsExactly("got one", "question answered");
        router.drain(puppet);
        assertThat(router.acked("in-1")).isZero();
        assertThat(puppet.tell("read").line()).isEqualTo("got two");
    }

    @ForHandlers
    void aRequestsAckWaitsForAnEarlierMessageThatTheProgramHolds(Library library) throws Exception {
        start(library, "file");
        String label = askInVain();
        router.show("them", "in-1", 0, "one", "answers", label);
        assertThat(puppet.tell("keep").line()).isEqualTo("kept one");
        puppet.tell("request them question 60 key");
        router.deliver(router.next("send"));
        router.show("them", "in-1", 1, "two", "answers", label);

        assertThat(puppet.line()).isEqualTo("got two");
        router.drain(puppet);
        assertThat(router.acked("in-1")).isEqualTo(-1);
        puppet.tell("finish");
        router.awaitAck("in-1", 1);
    }

    @ForHandlers
    void repliesToALiveAnswerGoOnThoughItsRequestHasClosedItsStream(Library library) throws Exception {
        start(library, "live");
        puppet.tell("request them question 60");
        Fields question = router.next("send");
        router.deliver(question);
        router.show("them", question.text("stream"), 0, "answer", live());
        router.next("close");

        puppet.tell("follow one; follow two");
        List<Fields> replies = List.of(router.next("send"), router.next("send"));
        assertThat(replies).map(ScriptedRouter::textOf).containsExactly("one", "two");
        assertThat(replies.getFirst().text("stream"))
                .isEqualTo(replies.getLast().text("stream"))
                .isNotEqualTo(question.text("stream"));
        assertThat(replies.getFirst().text("to")).isEqualTo("them");
    }

    @ForHandlers
    void repliesToAStoredStreamThatHasEndedTakeAnotherInOrder(Library library) throws Exception {
        start(library, "file");
        puppet.tell("request them question 60");
        Fields question = router.next("send");
        router.deliver(question);
        router.show("them", question.text("stream"), 0, "answer");
        router.next("close");

        puppet.tell("follow one; follow two");
        for (int i = 0; i < 2; i++) router.refuse(router.next("send"), "stream_closed");
        List<Fields> again = router.drain(puppet);
        assertThat(again).map(ScriptedRouter::textOf).containsExactly("one", "two");
        assertThat(again).map(send -> send.text("answers")).containsOnly(question.text("stream"));
    }

    @ForHandlers
    void onlySoManyStreamsWaitForLateAnswers(Library library) throws Exception {
        start(library, "live");
        puppet.tell("request them question 0.5;".repeat(1100) + "address");
        for (int i = 0; i < 1100; i++) router.deliver(router.next("send"));

        for (int i = 0; i < 1100 - 1024; i++) router.next("close");
        assertThat(router.drain(puppet)).isEmpty();
    }

    @ForHandlers
    void afterARefusalAPeersNextMessageWaitsForThoseThatWereAccepted(Library library) throws Exception {
        start(library, "live");
        puppet.tell("send them first; send them second");
        Fields first = router.next("send");
        long seq = router.accept(first);
        router.refuse(router.next("send"), "no_capacity");
        assertThat(puppet.line()).isEqualTo("second failed not_delivered no_capacity");

        puppet.tell("send THEM third; send another beside");
        assertThat(router.drain(puppet)).map(ScriptedRouter::textOf).containsExactly("beside");
        router.deliver(first, seq);
        Fields third = router.next("send");
        assertThat(textOf(third)).isEqualTo("third");
        assertThat(third.text("stream")).isNotEqualTo(first.text("stream"));
    }

    @ForHandlers
    void aKeyGoesWithEachSendButThePeerOnlyUntilItsStreamIsOpen(Library library) throws Exception {
        start(library, "live");
        puppet.tell("send them first; send them second");
        List<Fields> opening = List.of(router.next("send"), router.next("send"));
        assertThat(opening).map(send -> send.text("to")).containsOnly("them");
        for (Fields send : opening) router.deliver(send);
        puppet.lines(2);

        puppet.tell("keyed them \"a\\key\"");
        assertThat(router.next("send").all()).containsEntry("key", "\"a\\key\"").doesNotContainKey("to");
    }

    @ForHandlers
    void theAcksOfOneTurnAreJoinedForALiveStream(Library library) throws Exception {
        assertThat(acksOfThreeMessages(library, "live", live())).containsExactly(2L);
    }

    @ForHandlers
    void butNotForAStoredOne(Library library) throws Exception {
        assertThat(acksOfThreeMessages(library, "file")).containsExactly(0L, 1L, 2L);
    }

    @ForHandlers
    void aMessageOfUnknownFateIsNotSentAgainUnasked(Library library) throws Exception {
        assertThat(sendsAfterAnUnknownOne(library, "box"))
                .map(ScriptedRouter::textOf)
                .containsExactly("later");
    }

    @ForHandlers
    void aMailboxIsToldWhichMessagesHaveFailedSinceTheLastReceipt(Library library) throws Exception {
        start(library, "live");
        puppet.tell("send box held; send box doubtful");
        Fields first = router.next("send");
        router.deliver(first);
        failAsUnknown(router.next("send"));
        Object id = seriesOf(first).getFirst();
        assertThat(seriesOf(first)).containsExactly(id, 0L, 0L);

        puppet.tell("send box unanswered");
        assertThat(seriesOf(router.next("send"))).containsExactly(id, 2L, 1L);
        router.open();
        assertThat(puppet.line()).isEqualTo("unanswered failed unknown disconnected");

        puppet.tell("send box later; send box doubtful");
        Fields later = router.next("send");
        assertThat(seriesOf(later)).containsExactly(id, 3L, 2L);
        router.deliver(later);
        failAsUnknown(router.next("send"));
        puppet.tell("send box last");
        assertThat(seriesOf(router.next("send"))).containsExactly(id, 5L, 1L);
    }

    @ForHandlers
    void aKeyedMessageIsWithdrawnFromADrop(Library library) throws Exception {
        assertThat(seriesOf(
                        sendsAfterAnUnknownOne(library, "hollowmere:drop:box").getFirst()))
                .endsWith(2L, 1L);
    }

    @ForHandlers
    void aKeyedMessageIsWithdrawnFromAnAddress(Library library) throws Exception {
        assertThat(seriesOf(sendsAfterAnUnknownOne(library, "box").getFirst())).endsWith(2L, 1L);
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/failed-reply-is-overtaken.md", withExceptions = AssertionError.class)
    void theStreamThatFollowsAFailedAnswerWithdrawsIt() throws Exception {
        start(Library.PYTHON, "file");
        puppet.tell("serve");
        router.show("them", "in-0", 0, "question");
        Fields answer = router.next("send");
        router.fail(answer, router.accept(answer), "unknown", "timeout");

        assertThat(seriesOf(router.next("send"))).endsWith(1L, 1L);
    }

    @ForHandlers
    void aNameIsOpenedAgainOnlyWithItsAddressAndNoMorePublicThanItWas(Library library) throws Exception {
        start(library, "file", "publish", false);
        assertThat(router.open().all()).containsEntry("address", "me").containsEntry("publish", false);
    }

    @ForHandlers
    void aMailboxIsOpenedAgainWithWhereItsMailWasKept(Library library) throws Exception {
        start(library, "existing");
        assertThat(router.refuseOpen("wrong_keys").all()).doesNotContainKey("one_copy");
        assertThat(router.refuseOpen("bad_request").all()).doesNotContainKey("one_copy");

        assertThat(router.open().all()).containsEntry("one_copy", true);
        assertThat(router.open().all()).doesNotContainKey("one_copy");
    }

    @ForHandlers
    void aMailboxWithHostsWaitsUntilItsRouterHasTheTokenAgain(Library library) throws Exception {
        start(library, "existing", "drop", "hollowmere:drop:me");
        puppet.tell("read");
        for (int i = 0; i < 2; i++) router.refuseOpen("bad_request");
        puppet.awaitComplaint("stays offline");

        assertThat(router.open().all()).doesNotContainKeys("one_copy", "hosts");
        router.show("them", "in", 0, "kept");
        assertThat(puppet.line()).isEqualTo("got kept");
    }

    @ForHandlers
    void peersThatTakeNothingLeaveRoomForAnother(Library library) throws Exception {
        start(library, "live");
        for (int peer = 0; peer < 20; peer++)
            puppet.tell(("send dead" + peer + " bulk 100000;").repeat(90) + "address");
        puppet.tell("send healthy short");

        List<Fields> written = router.drain(puppet);
        assertThat(written).map(ScriptedRouter::textOf).contains("short");
        assertThat(written.size() * 100_256L).isLessThan(8 * MIB);
    }

    @ForHandlers
    void noMoreIsWrittenThanTheRouterSaysThatItLetsWait(Library library) throws Exception {
        start(library, "live", "send_window", 2 * MIB);
        for (int peer = 0; peer < 8; peer++) puppet.tell("send peer" + peer + " bulk 600000");

        List<Fields> written = router.drain(puppet);
        assertThat(written).hasSizeBetween(1, 3);
        for (Fields send : written) router.deliver(send);
        for (int peer = written.size(); peer < 8; peer++) router.deliver(router.next("send"));
        assertThat(puppet.lines(8)).containsOnly("bulk held");
    }

    @ForHandlers
    void nothingIsWrittenBeforeOpenThoughRequestsComeAllTheTime(Library library) throws Exception {
        start(library, "file");
        puppet.tell("pester them");
        for (int restart = 0; restart < 10; restart++) router.open();
    }

    private List<Long> acksOfThreeMessages(Library library, String keeping, Object... fields) throws Exception {
        start(library, keeping);
        for (int seq = 0; seq < 3; seq++) {
            router.show("them", "in", seq, "text", fields);
            assertThat(puppet.tell("keep").line()).isEqualTo("kept text");
        }
        puppet.tell("finish");
        var seqs = new ArrayList<Long>();
        while (!seqs.contains(2L)) seqs.add(router.read().number("seq"));
        return seqs;
    }

    /** Returns the label of a keyed request that has timed out. */
    private String askInVain() throws Exception {
        puppet.tell("request them question 0.5 key");
        Fields question = router.next("send");
        router.deliver(question);
        assertThat(puppet.line()).isEqualTo("question failed timeout");
        return question.text("stream");
    }

    private List<Fields> sendsAfterAnUnknownOne(Library library, String to) throws Exception {
        start(library, "live");
        puppet.tell("keyed " + to + " held; keyed " + to + " doubtful");
        router.deliver(router.next("send"));
        failAsUnknown(router.next("send"));
        puppet.tell("send " + to + " later");
        return router.drain(puppet);
    }

    private void failAsUnknown(Fields doubtful) throws Exception {
        router.fail(doubtful, router.accept(doubtful), "unknown", "peer_full");
        assertThat(puppet.lines(2)).contains("doubtful failed unknown peer_full");
    }

    private static List<Object> seriesOf(Fields send) {
        assertThat(send.all()).containsKey("series");
        return List.copyOf((List<?>) Objects.requireNonNull(send.all().get("series")));
    }

    private void answerWhileFrozen(Fields question) throws Exception {
        router.deliver(question);
        puppet.tell("freeze 2");
        while (!puppet.line().equals("frozen")) {}
        router.show("them", question.text("stream"), 0, "answer");
        router.show("them", "in", 0, "after it");
        router.awaitAck("in", 0);
        router.awaitAck(question.text("stream"), 0);

        router.drain(puppet);
        assertThat(puppet.allLines()).containsOnlyOnce("got answer");
    }
}
