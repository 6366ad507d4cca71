package org.hollowmere.daemon.libraries;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.daemon.libraries.ScriptedRouter.textOf;

import java.util.List;
import org.hollowmere.client.Fields;
import org.junit.jupiter.api.Test;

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
    void keyedMessagesOfUnknownFateLeadTheNextStreamToTheirMailbox(Library library) throws Exception {
        start(library, "live");
        puppet.tell("keyed box held; keyed box first; send box unkeyed; keyed box second; keyed stranger doubtful");
        router.deliver(router.next("send"));
        router.accept(router.next("send"));
        router.drain(puppet);
        router.open();
        assertThat(puppet.lines(5)).contains("first failed unknown disconnected", "second failed unknown disconnected");

        puppet.tell("send box later; send stranger alone");
        List<Fields> sends = List.of(router.next(), router.next(), router.next(), router.next());
        assertThat(sends).map(ScriptedRouter::textOf).containsExactly("first", "second", "later", "alone");
        assertThat(sends.getFirst().text("key")).isEqualTo("first");
        router.deliver(sends.get(0));
        router.fail(sends.get(1), router.accept(sends.get(1)), "unknown", "timeout");
        router.refuse(sends.get(2), "stream_closed");
        assertThat(puppet.line()).isEqualTo("later failed not_delivered stream_closed");

        puppet.tell("send box last");
        assertThat(router.drain(puppet)).map(ScriptedRouter::textOf).containsExactly("second", "last");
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
