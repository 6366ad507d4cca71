package org.hollowmere.daemon.cli;

import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.hollowmere.attachment.Attachment;
import org.hollowmere.client.Json;
import org.hollowmere.newsroom.attachment.JoinedFiles;
import org.hollowmere.newsroom.format.Invitation;
import org.hollowmere.newsroom.format.Letter;
import org.hollowmere.newsroom.format.Phrase;
import org.hollowmere.newsroom.format.ResumeNote;
import org.hollowmere.newsroom.rpc.BootstrapOptions;
import org.hollowmere.newsroom.rpc.ClientRouter;
import org.hollowmere.newsroom.rpc.DirectoryView;
import org.hollowmere.newsroom.rpc.HostGroup;
import org.hollowmere.newsroom.rpc.Invitations;
import org.hollowmere.newsroom.rpc.Upload;
import org.hollowmere.newsroom.source.Phrases;
import org.hollowmere.newsroom.source.RandomDelay;
import org.hollowmere.newsroom.source.ReplyExport;
import org.hollowmere.newsroom.source.SourcePages;
import org.hollowmere.newsroom.source.SourceSession;
import org.hollowmere.newsroom.source.SourceThread;
import org.hollowmere.newsroom.source.VisitGap;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "tip",
        description = {
            "Write to a newsroom, and read its replies. Nothing needs to be running, and nothing is written to disk."
        },
        subcommands = {TipCommand.Open.class, TipCommand.Send.class, TipCommand.Replies.class})
final class TipCommand {
    private static final String PHRASE = "HOLLOWMERE_PHRASE";

    @Command(name = "open", description = "Write and read replies in a browser. `hollowmere tip` alone does this.")
    static final class Open implements Callable<Integer> {
        @Mixin
        JoinOptions join = new JoinOptions();

        @Mixin
        PageOptions page = new PageOptions();

        @Mixin
        WaitOption waits = new WaitOption();

        @Override
        public Integer call() throws Problem, InterruptedException {
            BootstrapOptions joining = join.forPage().joining();
            page.serve(new SourcePages(joining, "", waits.choose(RandomDelay.BEFORE_CALLING, joining)));
            return 0;
        }
    }

    /** Joins the network, and finds the newsroom. */
    abstract static class Step implements Callable<Integer> {
        @Parameters(
                index = "0",
                paramLabel = "INVITATION",
                description = "The newsroom's link, or a file that holds it.")
        String invitationText = "";

        // Lets a source join with no contact cards but the invitation's. Off because the newsroom chose those routers,
        // and they see the source's IP address. Turn it on only with no other list, and nothing to hide from the
        // newsroom. It has no journal entry of its own; journal/bugs/one-contact-card.md shows what a card can learn.
        @Option(
                names = "--join-by-invitation",
                description = "Join through routers that the invitation names. They can tell the newsroom who you are.")
        boolean joinByInvitation;

        @Mixin
        JoinOptions join = new JoinOptions();

        @Mixin
        Output output = new Output();

        @Mixin
        WaitOption waits = new WaitOption();

        /** Known once the visit has its cards. */
        boolean onPrivateNetwork;

        @FunctionalInterface
        interface Work {
            void run(SourceSession visit) throws Problem;
        }

        /** The newsroom is called if this returns. */
        void onSmallNetwork(BootstrapOptions joining) throws Problem {
            System.err.println(Text.of("small_network_warning"));
        }

        void visit(Invitation invitation, Phrase phrase, Work work) throws Problem {
            BootstrapOptions joining = join.joining();
            if (joinByInvitation) {
                System.err.println(Text.of("invitation_routers_warning"));
                joining = joining.by(invitation.routers());
            } else if (joining.allCards().isEmpty() && !invitation.routers().isEmpty()) {
                throw Text.problem("only_invitation_routers");
            }
            onPrivateNetwork = joining.isPrivateNetwork();
            RandomDelay beforeCalling = waits.choose(RandomDelay.BEFORE_CALLING, joining);
            VisitGap gap = VisitGap.of(joining, beforeCalling);
            ClientRouter.checkCards(joining);
            var pauses = new SourceWaits(System.err::println);
            pauses.beforeStarting(gap);
            try (ClientRouter router = ClientRouter.start(joining, new byte[0])) {
                gap.onStarted(router::isRunning);
                output.progress(Text.of("connecting"));
                var keys = CompletableFuture.supplyAsync(() -> phrase.stretch(invitation.newsroom()));
                HostGroup hosts = router.reach(invitation);
                if (router.isTooSmallToHideIn()) onSmallNetwork(joining);
                Duration stay =
                        waits.choose(RandomDelay.BEFORE_LEAVING, joining).draw();
                pauses.around(beforeCalling.draw(), stay, () -> {
                    DirectoryView view = hosts.viewDirectory(1);
                    output.progress(Text.of(
                            "newsroom_line",
                            view.directory().roster().terms().name(),
                            invitation.newsroom().fingerprint()));
                    work.run(new SourceSession(hosts, view, keys.join()));
                });
            }
        }
    }

    @Command(
            name = "send",
            description = {
                "Send a message and files, and wait for the receipt.",
                "To write again, or to resume an upload that was interrupted, give your phrase when asked, or in "
                        + PHRASE + "."
            })
    static final class Send extends Step {
        private static final String SEND_UNCHECKED = "--send-unchecked";

        @Parameters(index = "1..*", paramLabel = "FILE", description = "Files to attach, up to 5 GB together.")
        List<Path> files = new ArrayList<>();

        @Option(
                names = "--message",
                paramLabel = "TEXT",
                description =
                        "What to say. Other users can see it here, and the shell keeps it; - reads standard input.")
        String message = "";

        // Lets a tip go, with no question, while the hosts cannot vouch for the roster. Off because the tip may be
        // sealed to a journalist who has been removed. Turn it on when waiting is the greater danger. See
        // journal/bugs/warning-too-late.md.
        @Option(
                names = SEND_UNCHECKED,
                negatable = true,
                description =
                        "Send without asking, even if the newsroom's list of journalists cannot be checked just now"
                                + " (default: only on a private --testnet).")
        @Nullable
        Boolean sendUnchecked;

        @Mixin
        SmallNetworkOption smallNetwork = new SmallNetworkOption();

        @Mixin
        FileOptions fileOptions = new FileOptions();

        @Override
        public Integer call() throws Problem {
            if (!message.isEmpty() && !message.equals("-")) output.progress(Text.of("arguments_warning"));
            send(Invitations.fromLinkOrFile(invitationText), fileOptions.prepare(files, output));
            return 0;
        }

        @Override
        void onSmallNetwork(BootstrapOptions joining) throws Problem {
            smallNetwork.requireConsent(joining);
        }

        private void send(Invitation invitation, List<Attachment> attachments) throws Problem {
            String text = Prompts.message(message);
            JoinedFiles.checkSendable(text, attachments);
            Optional<String> answer = Prompts.answer(PHRASE, Text.of("phrase_prompt_optional"));
            if (answer.isEmpty()) output.progress(Text.of("phrase_not_asked", PHRASE));
            Optional<String> earlier = answer.filter(typed -> !typed.isBlank());
            Phrase phrase = earlier.isPresent() ? Phrases.parse(earlier.get()) : Phrase.generate(new SecureRandom());
            Phrases.checkNotIn(text, Optional.of(phrase));
            Phrases.checkNotIn(attachments, phrase);
            visit(invitation, phrase, visit -> {
                visit.allowProvisional(consents(sendUnchecked));
                if (earlier.isPresent()) visit.resume().warnings().forEach(System.err::println);
                visit.describeArrival().ifPresent(System.err::println);
                warn(visit);
                // Printed for programs too: one that is killed during the upload needs the phrase to resume.
                if (earlier.isEmpty() && !files.isEmpty())
                    System.err.println(Text.of("phrase_before_upload", phrase.revealText()));
                var dialog = new SourceSession.Dialog() {
                    @Override
                    public void onConfirmed(SourceSession.Sent sent) throws Problem {
                        report(sent, phrase, earlier.isEmpty());
                    }

                    @Override
                    public void onNewWarning(String warning) throws Problem {
                        warn(visit);
                    }

                    @Override
                    public void onAcceptedWarning(String warning) {
                        System.err.println(warning);
                    }
                };
                try {
                    SourceSession.Sent sent = visit.send(text, attachments, new ProgressLines(output), dialog);
                    if (sent.noteLeft()) output.progress(Text.of("sent_note_left", ResumeNote.LIFETIME_DAYS));
                } catch (Problem e) {
                    // It may have arrived all the same, and then be answered.
                    if (earlier.isEmpty()) System.err.println(Text.of("phrase_after_sending", phrase.revealText()));
                    throw e;
                }
            });
        }

        /** A provisional tip is refused by the session itself, unless the option allows it. */
        private void warn(SourceSession visit) throws Problem {
            Optional<String> warning = visit.rosterWarning();
            if (warning.isEmpty()) return;
            Terminal.requireConsent(
                    warning.get(), consents(sendUnchecked) || !visit.sendsAfterWarning(), SEND_UNCHECKED);
        }

        private boolean consents(@Nullable Boolean option) {
            return option != null ? option : onPrivateNetwork;
        }

        private void report(SourceSession.Sent sent, Phrase phrase, boolean isNew) throws Problem {
            Map<String, Object> result =
                    Json.object("phrase", phrase.revealText(), "copies", sent.copies(), "readers", sent.readers());
            result.put("state", sent.state());
            String advice = isNew ? "\n" + Text.of("phrase_after_sending", phrase.revealText()) : "";
            output.show(result, sent.describe() + advice);
        }
    }

    @Command(name = "replies", description = "Read the replies. Give your phrase when asked, or in " + PHRASE + ".")
    static final class Replies extends Step implements ReplyExport.Display {
        // Leaves no replies on the hosts for whoever later gets the phrase. Off because it cannot be undone. Turn it on
        // once the replies are no longer needed. See journal/bugs/source-not-told-of-lost-files.md.
        @Option(
                names = "--delete",
                description = {
                    "Then delete them from the newsroom's hosts, except any whose files are unsaved.",
                    "If the output is a file, it is synced first; what a pipe leads to cannot be."
                })
        boolean delete;

        @Option(names = "--to", paramLabel = "FOLDER", description = "Save the replies' files there, unencrypted.")
        @Nullable
        Path folder;

        @Override
        public Integer call() throws Problem {
            Invitation invitation = Invitations.fromLinkOrFile(invitationText);
            Phrase phrase = Phrases.parse(Prompts.secret(PHRASE, Text.of("phrase_prompt"))
                    .orElseThrow(() -> Text.problem("no_phrase", PHRASE)));
            visit(invitation, phrase, visit -> new ReplyExport(visit, folder, this).run(delete));
            return 0;
        }

        @Override
        public void warning(String text) {
            System.err.println(text);
        }

        @Override
        public Upload.ProgressListener progress() {
            return new ProgressLines(output);
        }

        @Override
        public void remark(String text) {
            output.progress(text);
        }

        @Override
        public void reply(SourceThread.Reply reply) throws Problem {
            Letter letter = reply.letter();
            if (reply.afterGap()) output.progress(Text.of("source_gap"));
            output.showQuoting(
                    Json.object(
                            "from",
                            reply.from(),
                            "text",
                            letter.text(),
                            "day",
                            LocalDate.ofEpochDay(letter.day()).toString(),
                            "files",
                            letter.attachments().size(),
                            "after_gap",
                            reply.afterGap()),
                    Text.of("letter_heading", reply.from(), Text.day(letter.day())) + "\n"
                            + Text.printable(letter.text()).indent(2));
            if (delete) output.syncIfFile();
        }
    }
}
