package org.hollowmere.daemon.libraries;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.hollowmere.client.Client;
import org.hollowmere.client.Event;
import org.hollowmere.daemon.fixture.Run;

/** A program that takes commands, one to a line, and prints what its library reports. */
final class Peer implements AutoCloseable {
    private final Path out = Files.createTempFile("peer", ".out");
    private final Path err = Files.createTempFile("peer", ".err");
    private final Process process;
    private List<String> known = List.of();
    private int linesRead;

    Peer(List<String> command) throws IOException {
        process = new ProcessBuilder(command)
                .redirectOutput(out.toFile())
                .redirectError(err.toFile())
                .start();
    }

    /** How the programs print so many bytes of this text, repeated. */
    static String describe(String text, int size) throws NoSuchAlgorithmException {
        byte[] data = text.repeat(size / text.length() + 1).substring(0, size).getBytes(UTF_8);
        return size + " "
                + HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(data));
    }

    /** How a program prints a message of so many bytes that another has sent. */
    static String message(int seq, int size) throws NoSuchAlgorithmException {
        return "message " + seq + " " + describe("abcdefg", size);
    }

    static Event.Message nextMessage(Client reader) throws IOException {
        while (true) {
            Event event = reader.poll(Run.TIMEOUT);
            assertThat(event).as("a message").isNotNull();
            if (event instanceof Event.Message message) return message;
        }
    }

    Peer tell(String command) throws IOException {
        process.getOutputStream().write((command + "\n").getBytes(UTF_8));
        process.getOutputStream().flush();
        return this;
    }

    String line() throws Exception {
        if (linesRead == known.size()) {
            Run.await("a line", () -> !process.isAlive() || allLines().size() > linesRead);
            known = allLines();
            assertThat(known).as(Files.readString(err)).hasSizeGreaterThan(linesRead);
        }
        return known.get(linesRead++);
    }

    List<String> lines(int count) throws Exception {
        var lines = new ArrayList<String>();
        while (lines.size() < count) lines.add(line());
        return lines;
    }

    /** All that it has printed, whether read or not. */
    List<String> allLines() throws IOException {
        String text = Files.readString(out);
        return text.substring(0, text.lastIndexOf('\n') + 1).lines().toList();
    }

    void awaitComplaint(String text) throws Exception {
        Run.await(text, () -> Files.readString(err).contains(text));
    }

    /** It must end by itself once it has no more commands. */
    void finish() throws Exception {
        process.getOutputStream().close();
        assertThat(process.waitFor(Run.TIMEOUT)).isTrue();
        assertThat(process.exitValue()).as(Files.readString(err)).isZero();
    }

    @Override
    public void close() throws IOException {
        process.descendants().forEach(ProcessHandle::destroyForcibly);
        process.destroyForcibly().onExit().join();
        Files.delete(out);
        Files.delete(err);
    }
}
