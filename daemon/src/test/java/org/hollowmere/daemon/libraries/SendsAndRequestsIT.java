package org.hollowmere.daemon.libraries;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.daemon.libraries.ScriptedRouter.textOf;

import java.util.List;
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
    void aMessageOfUnknownFateIsNotSentAgainUnasked(Library library) throws Exception {
        assertThat(sendsAfterAnUnknownOne(library)).map(ScriptedRouter::textOf).containsExactly("later");
    }

    @Test
    @ExpectedToFail("journal/bugs/unknown-message-is-overtaken.md")
    void aMailboxIsToldThatAMessageFollowsOneOfUnknownFate() throws Exception {
        assertThat(sendsAfterAnUnknownOne(Library.PYTHON))
                .anyMatch(send -> send.all().containsValue("doubtful"));
    }

    @ForHandlers
    void aNameIsOpenedAgainOnlyWithItsAddressAndNoMorePublicThanItWas(Library library) throws Exception {
        start(library, "file", "publish", false);
        assertThat(router.open().all()).containsEntry("address", "me").containsEntry("publish", false);
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/imported-keys-end-a-mailbox-program.md",
            withExceptions = AssertionError.class)
    void aMailboxIsOpenedAgainWithWhereItsMailWasKept() throws Exception {
        start(Library.PYTHON, "existing", "one_copy", true);
        assertThat(router.open().all()).containsEntry("one_copy", true);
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

    /** Returns the label of a keyed request that has timed out. */
    private String askInVain() throws Exception {
        puppet.tell("request them question 0.5 key");
        Fields question = router.next("send");
        router.deliver(question);
        assertThat(puppet.line()).isEqualTo("question failed timeout");
        return question.text("stream");
    }

    private List<Fields> sendsAfterAnUnknownOne(Library library) throws Exception {
        start(library, "live");
        puppet.tell("keyed box held; keyed box doubtful");
        router.deliver(router.next("send"));
        Fields doubtful = router.next("send");
        router.fail(doubtful, router.accept(doubtful), "unknown", "peer_full");
        assertThat(puppet.lines(2)).contains("doubtful failed unknown peer_full");
        puppet.tell("send box later");
        return router.drain(puppet);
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
