package org.hollowmere.cleaner;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.awt.Color;
import java.awt.image.BufferedImage;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import javax.imageio.ImageIO;
import org.hollowmere.attachment.Attachment;

/** Makes files with other people's programs, screens them, and looks at the copies. */
final class Samples {
    private static final Map<String, Color> COLOURS = Map.of(
            "red", Color.RED, "lime", Color.GREEN, "blue", Color.BLUE, "white", Color.WHITE, "black", Color.BLACK);

    record InMemory(String name, byte[] bytes) implements Attachment {
        @Override
        public long length() {
            return bytes.length;
        }

        @Override
        public byte[] read(long offset, int length) {
            return Arrays.copyOfRange(bytes, (int) offset, (int) offset + length);
        }
    }

    private Samples() {}

    static Screening screen(byte[] content) throws IOException {
        return screen("", content);
    }

    static Screening screen(String name, byte[] content) throws IOException {
        try (var cleaner = new MetadataCleaner()) {
            return cleaner.screen(name, content.length, new ByteArrayInputStream(content));
        }
    }

    static byte[] bytesOf(Screening screening) throws IOException {
        assertThat(screening.cleaned()).as(screening.outcome()).isPresent();
        Attachment copy = screening.cleaned().orElseThrow();
        return copy.read(0, (int) copy.length());
    }

    /** Returns what it printed. */
    static String shell(Path folder, String script) throws IOException {
        Process process = new ProcessBuilder("bash", "-euc", script)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .start();
        String printed = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.onExit().join().exitValue())
                .as("%s: %s", script, printed)
                .isZero();
        return printed;
    }

    /** The file that the script makes. */
    static byte[] made(Path folder, String script, String file) throws IOException {
        var _ = shell(folder, script);
        return Files.readAllBytes(folder.resolve(file));
    }

    /** The first page, as Poppler shows it on a screen. */
    static BufferedImage drawn(Path folder, byte[] pdf) throws IOException {
        Files.write(folder.resolve("shown.pdf"), pdf);
        return ImageIO.read(new ByteArrayInputStream(
                made(folder, "pdftoppm -q -png -singlefile -scale-to 400 shown.pdf shown", "shown.png")));
    }

    /** The name of the colour at those shares of the width and the height, or its number if it is near none. */
    static String colourAt(BufferedImage image, double across, double down) {
        int rgb = image.getRGB((int) (across * image.getWidth()), (int) (down * image.getHeight()));
        return COLOURS.keySet().stream()
                .filter(name -> distance(rgb, requireNonNull(COLOURS.get(name)).getRGB()) < 12)
                .findFirst()
                .orElse("%06x".formatted(rgb & 0xffffff));
    }

    static double darkShare(BufferedImage image) {
        return Arrays.stream(pixels(image))
                .map(rgb -> distance(rgb, 0) < 128 ? 1 : 0)
                .average()
                .orElseThrow();
    }

    /** On average, out of 255. */
    static double difference(BufferedImage one, BufferedImage other) {
        assertThat(List.of(one.getWidth(), one.getHeight())).containsExactly(other.getWidth(), other.getHeight());
        int[] ours = pixels(one);
        int[] theirs = pixels(other);
        return IntStream.range(0, ours.length)
                .map(i -> distance(ours[i], theirs[i]))
                .average()
                .orElseThrow();
    }

    static byte[] zip(String... namesAndContents) throws IOException {
        var bytes = new ByteArrayOutputStream();
        try (var zip = new ZipOutputStream(bytes)) {
            for (int i = 0; i < namesAndContents.length; i += 2) {
                zip.putNextEntry(new ZipEntry(namesAndContents[i]));
                zip.write(namesAndContents[i + 1].getBytes(ISO_8859_1));
            }
        }
        return bytes.toByteArray();
    }

    static Map<String, byte[]> members(byte[] archive) throws IOException {
        var members = new LinkedHashMap<String, byte[]>();
        try (var zip = new ZipInputStream(new ByteArrayInputStream(archive))) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                members.put(entry.getName(), zip.readAllBytes());
            }
        }
        return members;
    }

    static String unzipped(byte[] archive) throws IOException {
        return members(archive).values().stream()
                .map(part -> new String(part, ISO_8859_1))
                .collect(Collectors.joining());
    }

    private static int[] pixels(BufferedImage image) {
        return image.getRGB(0, 0, image.getWidth(), image.getHeight(), null, 0, image.getWidth());
    }

    private static int distance(int rgb, int other) {
        return IntStream.of(0, 8, 16)
                .map(shift -> Math.abs((rgb >> shift & 255) - (other >> shift & 255)))
                .max()
                .orElseThrow();
    }
}
