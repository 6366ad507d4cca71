package org.hollowmere.web.parity;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.hollowmere.attachment.Attachment;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.newsroom.format.Invitation;
import org.hollowmere.newsroom.format.Phrase;
import org.hollowmere.newsroom.rpc.HostGroup;
import org.hollowmere.newsroom.rpc.Invitations;
import org.hollowmere.newsroom.rpc.Upload;
import org.hollowmere.newsroom.source.SourceSession;
import org.hollowmere.newsroom.source.SourceThread;
import org.hollowmere.text.Problem;

/** A source's two visits: a whole tip with a file; and the return, to read, save and delete the replies. */
final class VisitParity {
    /** More than a chunk. */
    private static final int FILE_BYTES = 600_000;

    private record Held(String name, byte[] content) implements Attachment {
        @Override
        public long length() {
            return content.length;
        }

        @Override
        public byte[] read(long offset, int length) {
            return Arrays.copyOfRange(content, (int) offset, (int) offset + length);
        }
    }

    private VisitParity() {}

    static String run(String visit, Transcript transcript) {
        return OneAtATime.run(transcript.beganAt(), () -> {
            Invitation invitation = Invitations.fromLink(transcript.invitation());
            Phrase phrase = Phrase.generate(new Seeded());
            var hosts = new HostGroup(transcript, invitation);
            var session = new SourceSession(hosts, hosts.viewDirectory(1), phrase.stretch(invitation.newsroom()));
            var report = new ArrayList<>(
                    List.of(phrase.revealText(), invitation.newsroom().fingerprint()));
            report.addAll(visit.equals("tip") ? send(session) : readReplies(session));
            report.addAll(transcript.digestsOfRequests());
            return String.join("\n", report);
        });
    }

    private static List<String> send(SourceSession session) throws Problem {
        List<Attachment> files = List.of(new Held("naïve.bin", Bytes.random(new Seeded(), FILE_BYTES)));
        SourceSession.Sent sent = session.send("A seeded tip: ü, я, 中, 🙂", files, Upload.ProgressListener.NONE);
        return List.of(sent.state(), sent.copies() + " copies");
    }

    private static List<String> readReplies(SourceSession session) throws Problem, IOException {
        var report = new ArrayList<String>();
        for (SourceThread.Reply reply : session.resume().replies()) {
            var file = new ByteArrayOutputStream();
            boolean saved = session.copyFile(reply, 0, file);
            report.add(reply.from() + ": " + reply.letter().text());
            report.add(saved + " " + HexFormat.of().formatHex(new SodiumCrypto().hash(file.toByteArray())));
            session.delete(reply);
        }
        report.add(session.read().replies().size() + " replies are left");
        return report;
    }
}
