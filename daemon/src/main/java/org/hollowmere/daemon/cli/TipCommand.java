package org.hollowmere.daemon.cli;

import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.hollowmere.client.Json;
import org.hollowmere.daemon.newsroom.net.ClientRouter;
import org.hollowmere.daemon.newsroom.net.Hosts;
import org.hollowmere.daemon.newsroom.net.Invitations;
import org.hollowmere.daemon.newsroom.net.Joining;
import org.hollowmere.daemon.newsroom.source.Attachment;
import org.hollowmere.daemon.newsroom.source.History;
import org.hollowmere.daemon.newsroom.source.Phrases;
import org.hollowmere.daemon.newsroom.source.Visit;
import org.hollowmere.daemon.newsroom.text.Text;
import org.hollowmere.daemon.problem.Problem;
import org.hollowmere.newsroom.format.Directory;
import org.hollowmere.newsroom.format.Invitation;
import org.hollowmere.newsroom.format.Letter;
import org.hollowmere.newsroom.format.Phrase;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "tip",
        description = {
            "Write to a newsroom, and read its replies. Nothing needs to be running, and nothing is written to disk."
        },
        subcommands = {TipCommand.Send.class, TipCommand.Replies.class})
final class TipCommand {
    private static final String PHRASE = "HOLLOWMERE_PHRASE";

    /** Joins the network, and finds the newsroom. */
    abstract static class Step implements Callable<Integer> {
        @Parameters(
                index = "0",
                paramLabel = "INVITATION",
                description = "The newsroom's link, or a file that holds it.")
        String invitationText = "";

        @Option(
                names = "--join-by-invitation",
                description = "Join through routers that the invitation names. They can tell the newsroom who you are.")
        boolean joinByInvitation;

        @Mixin
        JoinOptions join = new JoinOptions();

        @Mixin
        Output output = new Output();

        @FunctionalInterface
        interface Work {
            void run(Visit visit) throws Problem;
        }

        void visit(Invitation invitation, Phrase phrase, Work work) throws Problem {
            Joining joining = join.joining();
            if (joinByInvitation) {
                System.err.println(Text.of("invitation_routers_warning"));
                joining = joining.by(invitation.routers());
            } else if (joining.cards().isEmpty() && !invitation.routers().isEmpty()) {
                throw Text.problem("only_invitation_routers");
            }
            try (ClientRouter router = ClientRouter.start(joining, new byte[0])) {
                output.progress(Text.of("connecting"));
                var keys = CompletableFuture.supplyAsync(() -> phrase.stretch(invitation.newsroom()));
                Hosts hosts = router.reach(invitation);
                if (router.isTooSmallToHideIn()) System.err.println(Text.of("small_network_warning"));
                Directory directory = hosts.directory(1);
                output.progress(Text.of(
                        "newsroom_line",
                        directory.roster().terms().name(),
                        invitation.newsroom().fingerprint()));
                work.run(new Visit(hosts, directory, keys.join()));
            }
        }
    }

    @Command(
            name = "send",
            description = {
                "Send a message and files, and wait for the receipt.",
                "To write again, or to go on with an upload that was interrupted, give your phrase when asked, or in "
                        + PHRASE + "."
            })
    static final class Send extends Step {
        @Parameters(index = "1..*", paramLabel = "FILE", description = "Files to attach, up to 5 GB together.")
        List<Path> files = new ArrayList<>();

        @Option(names = "--message", paramLabel = "TEXT", description = "What to say; - reads standard input.")
        String message = "";

        @Override
        public Integer call() throws Problem {
            Invitation invitation = Invitations.fromLinkOrFile(invitationText);
            var attachments = new ArrayList<Attachment>();
            for (Path file : files) attachments.add(Attachment.of(file));
            String text = Prompts.message(message);
            Visit.checkSendable(text, attachments);
            Optional<String> earlier = Prompts.secret(PHRASE, Text.of("phrase_prompt_optional"));
            Phrase phrase = earlier.isPresent() ? Phrases.parse(earlier.get()) : Phrase.generate(new SecureRandom());
            visit(invitation, phrase, visit -> {
                if (earlier.isPresent()) visit.read();
                // Even for programs: one that is killed in the middle needs the phrase in order to go on.
                else if (!files.isEmpty()) System.err.println(Text.of("phrase_before_upload", phrase.revealText()));
                report(visit.send(text, attachments, new ProgressLines(output)), phrase, earlier.isEmpty());
            });
            return 0;
        }

        private void report(Visit.Sent sent, Phrase phrase, boolean isNew) throws Problem {
            Map<String, Object> result =
                    Json.object("phrase", phrase.revealText(), "copies", sent.copies(), "readers", sent.readers());
            String advice = isNew ? "\n" + Text.of("phrase_after_sending", phrase.revealText()) : "";
            output.show(result, sent.describe() + advice);
        }
    }

    @Command(name = "replies", description = "Read the replies. Give your phrase when asked, or in " + PHRASE + ".")
    static final class Replies extends Step {
        @Option(names = "--delete", description = "Then delete them from the newsroom's hosts.")
        boolean delete;

        @Override
        public Integer call() throws Problem {
            Invitation invitation = Invitations.fromLinkOrFile(invitationText);
            Phrase phrase = Phrases.parse(Prompts.secret(PHRASE, Text.of("phrase_prompt"))
                    .orElseThrow(() -> Text.problem("no_phrase", PHRASE)));
            visit(invitation, phrase, visit -> {
                History history = visit.read();
                for (History.Reply reply : history.replies()) show(reply);
                if (history.replies().isEmpty()) output.progress(history.whyNoReplies());
                history.warnings().forEach(System.err::println);
                if (!delete) return;
                for (History.Reply reply : history.replies()) visit.delete(reply);
            });
            return 0;
        }

        private void show(History.Reply reply) throws Problem {
            Letter letter = reply.letter();
            if (reply.afterGap()) output.progress(Text.of("source_gap"));
            output.show(
                    Json.object(
                            "from",
                            reply.from(),
                            "text",
                            letter.text(),
                            "sent_at",
                            letter.unixSeconds() * 1000,
                            "after_gap",
                            reply.afterGap()),
                    Text.of("letter_heading", reply.from(), Text.time(letter.unixSeconds())) + "\n"
                            + Text.printable(letter.text()).indent(2));
        }
    }
}
