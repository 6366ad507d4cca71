package org.hollowmere.daemon.libraries;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.daemon.libraries.ScriptedRouter.textOf;

import java.time.Duration;
import java.util.List;
import org.hollowmere.client.Fields;
import org.junit.jupiter.api.Test;

/** What {@code on_request} acknowledges, and when. */
class HandlersIT extends ScriptedCases {
    @Test
    void whatACancelledCallHadNotFinishedGoesToTheNext() throws Exception {
        start(Library.PYTHON, "file");
        puppet.tell("serve");
        router.show("them", "in", 0, "wait-0");
        for (int seq = 1; seq < 300; seq++) router.show("them", "in", seq, "note-" + seq);
        assertThat(puppet.line()).isEqualTo("handling wait-0");
        router.drain(puppet);
        assertThat(puppet.tell("cancel serve").line()).isEqualTo("cancelled");

        router.show("them", "in", 300, "note-300");
        assertThat(puppet.tell("release; serve").line()).isEqualTo("handling wait-0 again");
        for (int seq = 1; seq <= 300; seq++) assertThat(puppet.line()).isEqualTo("handling note-" + seq);
        router.deliver(router.next("send"));
        router.awaitAck("in", 300);
    }

    @Test
    void aLiveMessageWhoseHandlerIsCancelledIsNeitherAcknowledgedNorShownTwice() throws Exception {
        start(Library.PYTHON, "live");
        puppet.tell("serve");
        router.show("them", "in", 0, "wait-0", live());
        assertThat(puppet.line()).isEqualTo("handling wait-0");
        assertThat(puppet.tell("cancel serve").line()).isEqualTo("cancelled");

        router.show("them", "in", 1, "behind", live());
        router.show("them", "other", 0, "beside", live());
        assertThat(puppet.tell("read").line()).isEqualTo("got beside");
        router.awaitAck("other", 0);
        assertThat(router.acked("in")).isEqualTo(-1);
    }

    @ForHandlers
    void oneSendersStoredMessagesBeginInTheOrderOfTheirArrival(Library library) throws Exception {
        start(library, "file");
        List<String> texts = List.of("note-0", "note-1", "wait-2", "note-3", "note-4", "note-5");
        for (int i = 0; i < 6; i++) router.show("them", "in-" + i / 4, i % 4, texts.get(i), inSeries());
        router.drain(puppet);
        puppet.tell("serve");
        router.drain(puppet);
        router.show("another", "in-2", 0, "note-beside");

        assertThat(puppet.lines(4))
                .containsExactly("handling note-0", "handling note-1", "handling wait-2", "handling note-beside");
        assertThat(puppet.tell("release").lines(3))
                .containsExactly("handling note-3", "handling note-4", "handling note-5");
    }

    @ForHandlers
    void streamsOfNoSeriesAreTakenInTheOrderOfTheirArrivalAndPassOnlyOneThatWaits(Library library) throws Exception {
        start(library, "file");
        List<String> texts = List.of("note-0", "note-1", "wait-2", "note-3", "note-4", "note-5");
        for (int i = 0; i < 6; i++) router.show("them", "in-" + i / 4, i % 4, texts.get(i));
        router.drain(puppet);

        assertThat(puppet.tell("serve").lines(5))
                .containsExactly(
                        "handling note-0", "handling note-1", "handling wait-2", "handling note-4", "handling note-5");
        router.awaitAck("in-1", 1);
        assertThat(router.acked("in-0")).isLessThan(2);
        assertThat(puppet.tell("release").line()).isEqualTo("handling note-3");
    }

    @ForHandlers
    void theNextStreamOfASeriesWaitsForAHandlerThatAsksItsSender(Library library) throws Exception {
        start(library, "file");
        puppet.tell("serve");
        router.show("them", "in-0", 0, "consult", inSeries());
        Fields question = router.next("send");
        router.deliver(question);
        router.show("them", "in-1", 0, "note-next", inSeries());
        router.drain(puppet);
        router.show("them", "in-2", 0, "note-beside");
        assertThat(puppet.lines(2)).containsExactly("handling consult", "handling note-beside");

        router.show("them", question.text("stream"), 0, "details");
        assertThat(puppet.line()).isEqualTo("handling note-next");
    }

    @ForHandlers
    void aHandlerThatEndsAsMessagesComeIsFollowedByTheFirstOfThem(Library library) throws Exception {
        start(library, "file");
        puppet.tell("serve");
        router.show("them", "in-0", 0, "consult", inSeries());
        Fields question = router.next("send");
        router.deliver(question);
        assertThat(puppet.tell("freeze 0.5").lines(2)).containsExactly("handling consult", "frozen");

        router.show("them", "in-1", 0, "note-1", inSeries());
        router.show("them", "in-0", 1, "note-2", inSeries());
        router.show("them", question.text("stream"), 0, "details");

        assertThat(puppet.lines(2)).containsExactly("handling note-1", "handling note-2");
    }

    @ForHandlers
    void aSeriesGoesOnUnpromptedBehindAStreamWhoseHandlerHasFailed(Library library) throws Exception {
        start(library, "file");
        router.show("them", "in-0", 0, "raise", inSeries());
        router.show("them", "in-0", 1, "note-left", inSeries());
        router.show("them", "in-1", 0, "note-next", inSeries());
        router.drain(puppet);

        assertThat(puppet.tell("serve").lines(2)).containsExactly("handling raise", "handling note-next");
    }

    @ForHandlers
    void aSeriesThatANewConnectionShowsAgainKeepsItsOrder(Library library) throws Exception {
        start(library, "file");
        puppet.tell("serve");
        for (int connection = 0; connection < 2; connection++) {
            if (connection > 0) router.open();
            router.show("them", "in-0", 0, "wait", inSeries());
            router.show("them", "in-0", 1, "note-1", inSeries());
            router.show("them", "in-1", 0, "note-2", inSeries());
            router.drain(puppet);
        }

        assertThat(puppet.tell("release").lines(4))
                .containsExactly("handling wait", "handling wait", "handling note-1", "handling note-2");
    }

    @ForHandlers
    void aSenderThatAHandlerAsksMayAskBack(Library library) throws Exception {
        assertThat(sendsWhenAskedBack(library, 1)).map(ScriptedRouter::textOf).containsExactly("CODE");
    }

    @ForHandlers
    void aSenderThatAHandlerAsksMayAskBackThoughItsNextNoticeWaits(Library library) throws Exception {
        assertThat(sendsWhenAskedBack(library, 2)).map(ScriptedRouter::textOf).containsExactly("CODE");
    }

    private List<Fields> sendsWhenAskedBack(Library library, int notices) throws Exception {
        start(library, "file");
        puppet.tell("serve");
        for (int seq = 0; seq < notices; seq++) router.show("them", "in-0", seq, "consult-" + seq, inSeries());
        router.deliver(router.next("send"));
        router.show("them", "in-1", 0, "code");
        return router.drain(puppet);
    }

    @ForHandlers
    void aLiveSendersStreamsAreServedSideBySide(Library library) throws Exception {
        start(library, "live");
        puppet.tell("serve");
        router.show("them", "in-0", 0, "wait", live());
        router.show("them", "in-0", 1, "note-behind", live());
        router.show("them", "in-1", 0, "note-beside", live());

        assertThat(puppet.lines(2)).containsExactly("handling wait", "handling note-beside");
    }

    @Test
    void aReaderThatFollowsACancelledCallGetsOneSendersMessagesInOrder() throws Exception {
        start(Library.PYTHON, "file");
        puppet.tell("serve");
        router.show("them", "in-0", 0, "wait", inSeries());
        router.show("them", "in-0", 1, "second", inSeries());
        router.show("them", "in-1", 0, "third", inSeries());
        assertThat(puppet.line()).isEqualTo("handling wait");
        router.drain(puppet);

        assertThat(puppet.tell("switch").lines(3)).containsExactly("got wait again", "got second", "got third");
    }

    @ForHandlers
    void aHandlersAckWaitsForAnEarlierMessageThatTheProgramHolds(Library library) throws Exception {
        start(library, "file");
        router.show("them", "in", 0, "first");
        assertThat(puppet.tell("keep").line()).isEqualTo("kept first");
        router.show("them", "in", 1, "note");
        assertThat(puppet.tell("serve").line()).isEqualTo("handling note");

        router.drain(puppet);
        assertThat(router.acked("in")).isEqualTo(-1);
        puppet.tell("finish");
        router.awaitAck("in", 1);
    }

    @ForHandlers
    void aSecondReaderIsGivenNothingOfAStreamThatAHandlerHasInHand(Library library) throws Exception {
        start(library, "file");
        puppet.tell("serve");
        router.show("them", "in", 0, "wait-0");
        assertThat(puppet.line()).isEqualTo("handling wait-0");
        puppet.tell("read; serve");
        router.drain(puppet);
        for (int seq = 1; seq < 600; seq++) router.show("them", "in", seq, "note-" + seq);

        assertThat(router.drain(puppet)).isEmpty();
        assertThat(router.acked("in")).isEqualTo(-1);
        puppet.tell("release");
        for (int seq = 1; seq < 600; seq++) assertThat(puppet.line()).isEqualTo("handling note-" + seq);
    }

    @ForHandlers
    void aHandlerThatEndsWithoutAnErrorOrAResultFreesItsPlace(Library library) throws Exception {
        start(library, "file");
        puppet.tell("serve");
        for (int i = 0; i < 300; i++) router.show("them", "in-" + i, 0, "abort");
        router.show("them", "last", 0, "note");

        router.awaitAck("last", 0);
        puppet.awaitComplaint("not answered");
        for (int i = 0; i < 300; i++) assertThat(router.acked("in-" + i)).isEqualTo(-1);
    }

    @ForHandlers
    void aQuestionIsKeptAndAnsweredThoughItsAskerWasNotFoundAgainAndAgain(Library library) throws Exception {
        start(library, "file");
        puppet.tell("hurry; serve");
        router.show("them", "in", 0, "hello", "age", Duration.ofDays(29).toMillis());
        for (int i = 0; i < 6; i++) router.fail(router.next("send"), "not_found");

        Fields last = router.next("send");
        assertThat(router.acked("in")).isEqualTo(-1);
        assertThat(last.all()).containsEntry("answers", "in");
        assertThat(textOf(last)).isEqualTo("HELLO");
        router.deliver(last);
        router.awaitAck("in", 0);
    }

    @ForHandlers
    void aQuestionOfOver30DaysIsErasedAfterFourTriesUnlessItsOwnRouterIsAtFault(Library library) throws Exception {
        start(library, "file");
        puppet.tell("hurry; serve");
        router.show("them", "in", 0, "hello", "age", Duration.ofDays(31).toMillis());
        for (String reason : List.of("not_found", "timeout", "not_found", "not_ready"))
            router.fail(router.next("send"), reason);

        Fields last = router.next("send");
        assertThat(router.acked("in")).isEqualTo(-1);
        router.fail(last, "timeout");
        assertThat(router.awaitAck("in", 0)).isEmpty();
        puppet.awaitComplaint("erased unanswered");
    }

    @ForHandlers
    void questionsWhoseAnswersHaveNoReceiptHoldUpNoOthers(Library library) throws Exception {
        start(library, "file");
        puppet.tell("serve");
        for (int i = 0; i < 600; i++) router.show("gone-" + i % 300, "in-" + i, 0, "old");
        for (int seq = 0; seq < 600; seq++) router.show("gone", "long", seq, "old");
        router.show("them", "fresh", 0, "new");

        Fields answer;
        do answer = router.next("send");
        while (!answer.text("stream").equals("fresh"));
        router.deliver(answer);
        router.awaitAck("fresh", 0);
        assertThat(puppet.lines(1201)).containsOnly("handling old", "handling new");
        assertThat(router.acked("long")).isEqualTo(-1);
    }

    @ForHandlers
    void answersThatAreTriedAgainKeepTheirOrder(Library library) throws Exception {
        start(library, "file");
        puppet.tell("serve");
        router.show("them", "in", 0, "a");
        Fields first = router.next("send");
        router.show("them", "in", 1, "note");
        router.show("them", "in", 2, "b");
        assertThat(puppet.lines(3)).hasSize(3);
        router.fail(first, "timeout");

        List<Fields> again = List.of(router.next("send"), router.next("send"));
        assertThat(again).map(ScriptedRouter::textOf).containsExactly("A", "B");
        assertThat(again.getFirst().text("stream")).isEqualTo(again.getLast().text("stream"));
        router.deliver(again.getFirst());
        router.drain(puppet);
        assertThat(router.acked("in")).isEqualTo(1);
    }

    @ForHandlers
    void anAskerThatTakesNoAnswersIsGivenFewAndHoldsUpNobody(Library library) throws Exception {
        start(library, "live");
        puppet.tell("serve");
        for (int seq = 0; seq < 300; seq++) router.show("greedy", "in-0", seq, "big", live());
        router.show("them", "in-1", 0, "hello", live());

        while (!router.next("send").text("stream").equals("in-1")) {}
        router.drain(puppet);
        assertThat(router.acked("in-0")).isBetween(10L, 30L);
    }

    @ForHandlers
    void aSlowStreamHoldsUpNoOtherBehindItInTheMailbox(Library library) throws Exception {
        start(library, "file");
        puppet.tell("serve");
        router.show("slow", "in", 0, "wait");
        for (int seq = 1; seq <= 400; seq++) router.show("slow", "in", seq, "note-" + " ".repeat(20_000));
        router.drain(puppet);
        assertThat(router.credit()).isBetween(400 * 20_300L, 16L * MIB);

        router.show("them", "other", 0, "note");
        router.awaitAck("other", 0);
    }

    @ForHandlers
    void anAnswerIsHandledButNotAnswered(Library library) throws Exception {
        start(library, "file");
        puppet.tell("serve");
        router.show("them", "in", 0, "late", "answers", "an earlier request");

        assertThat(puppet.line()).isEqualTo("handling late");
        assertThat(router.drain(puppet)).isEmpty();
        assertThat(router.acked("in")).isZero();
    }

    @ForHandlers
    void onlyTheStreamsThatItOpenedForAnswersAreClosedWhenThereAreMany(Library library) throws Exception {
        start(library, "file");
        puppet.tell("serve");
        for (int i = 0; i < 1100; i++) {
            router.show("them", "in-" + i, 0, "hello");
            router.deliver(router.next("send"));
        }
        for (int i = 0; i <= 1024; i++) {
            router.show("them", "in-drop-" + i, 0, "hello");
            Fields answer = router.next("send");
            router.deliver(answer, router.accept(answer), "until", 1);
        }

        assertThat(router.drain(puppet)).map(close -> close.text("stream")).containsExactly("in-drop-0");
    }

    @ForHandlers
    void anAckThatTheMailboxHadNoRoomForIsRepeated(Library library) throws Exception {
        start(library, "file");
        puppet.tell("hurry; serve");
        router.show("them", "in", 0, "note");
        Fields ack = router.read();
        assertThat(ack.text("op")).isEqualTo("ack");
        router.refuse(ack, "no_capacity");

        router.awaitAck("in", 0);
    }

    @ForHandlers
    void afterARestartAStreamWaitsForItsHandlerOfTheLastConnection(Library library) throws Exception {
        start(library, "file");
        puppet.tell("serve");
        router.show("them", "in", 0, "wait");
        assertThat(puppet.line()).isEqualTo("handling wait");
        router.open();
        router.show("them", "in", 0, "wait", "again", true);
        router.show("another", "other", 0, "note");

        assertThat(puppet.line()).isEqualTo("handling note");
        assertThat(puppet.tell("release").line()).isEqualTo("handling wait again");
    }
}
