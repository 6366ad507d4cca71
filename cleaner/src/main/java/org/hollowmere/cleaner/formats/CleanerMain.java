package org.hollowmere.cleaner.formats;

import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import javax.imageio.ImageIO;
import org.hollowmere.text.Language;
import org.hollowmere.text.UserLocale;

/**
 * The process that cleans one file. It has none of its parent's secrets, may use far more memory than a source's program,
 * and can be killed. It reads the id of its {@link Scratch}, its {@link Language}, its {@link Job}, the length and
 * the content; and writes a {@link Report} and the copies. It ends when its input is closed.
 */
public final class CleanerMain {
    private CleanerMain() {}

    public static void main(String[] arguments) throws IOException {
        UserLocale.confine();
        var in = new DataInputStream(System.in);
        var out = new DataOutputStream(new BufferedOutputStream(new FileOutputStream(FileDescriptor.out)));
        System.setOut(System.err);
        ImageIO.setUseCache(false);
        var scratch = new Scratch(UUID.fromString(in.readUTF()));
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly);
            scratch.remove();
        }));
        Language.use(Language.valueOf(in.readUTF()));
        Job job = Job.read(in);
        var content = new Content(in, in.readLong());
        answer(new Cleaning(scratch), content, job, out);
        out.flush();
    }

    private static void answer(Cleaning cleaning, Content content, Job job, DataOutputStream out) throws IOException {
        var file = new Original(content, content.left);
        Verdict verdict = Verdict.UNKNOWN_KIND;
        String outcome = "";
        var copies = new ArrayList<Copy>();
        try {
            if (job.kind() == Job.Kind.SEARCH) {
                NameSearch.find(job.names(), job.ending(), file.stream()).forEach(name -> cleaning.add("author", name));
                verdict = Verdict.CLEANED;
            } else if (job.kind() == Job.Kind.CLEAN) {
                for (Copy copy = cleaning.cleanAndSearch(file); copy != null; copy = copy.withOwnNames())
                    copies.add(copy);
                verdict = cleaning.verdict();
                outcome = cleaning.outcome();
            } else {
                file.identify();
            }
        } catch (IOException | RuntimeException | OutOfMemoryError | StackOverflowError e) {
            e.printStackTrace();
            HeldBack held = HeldBack.by(e);
            verdict = held.verdict;
            outcome = held.outcome;
        }
        content.transferTo(OutputStream.nullOutputStream());
        List<Report.Listed> listed = copies.stream()
                .map(copy -> new Report.Listed(copy.ending(), copy.length()))
                .toList();
        new Report(verdict, outcome, file.ending(), cleaning.findings(), listed).write(out);
        for (Copy copy : copies) copy.content().transferTo(out);
    }

    /** The file's part of the input. Once that has been read, the input is watched for the parent's end. */
    private static final class Content extends InputStream {
        private final DataInputStream in;
        private long left;

        Content(DataInputStream in, long length) {
            this.in = in;
            left = length;
        }

        @Override
        public int read() throws IOException {
            byte[] one = new byte[1];
            return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
        }

        @Override
        public int read(byte[] bytes, int offset, int length) throws IOException {
            if (left == 0) return -1;
            int count = (int) Math.min(length, left);
            in.readFully(bytes, offset, count);
            left -= count;
            if (left == 0) Thread.ofPlatform().daemon().start(this::endWithParent);
            return count;
        }

        private void endWithParent() {
            try {
                in.transferTo(OutputStream.nullOutputStream());
            } catch (IOException _) {
                // That is an end too.
            }
            System.exit(1);
        }
    }
}
