package org.hollowmere.web.files;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.hollowmere.attachment.Attachment;
import org.hollowmere.attachment.Treatment;
import org.hollowmere.cleaner.CleanedCopy;
import org.hollowmere.cleaner.FileVersion;
import org.hollowmere.cleaner.Screener;
import org.hollowmere.cleaner.Screening;
import org.hollowmere.cleaner.formats.Format;
import org.hollowmere.cleaner.formats.Report;
import org.hollowmere.cleaner.formats.Verdict;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.text.Text;
import org.hollowmere.web.browser.Fields;
import org.hollowmere.web.browser.Promises;
import org.teavm.jso.JSBody;
import org.teavm.jso.JSObject;
import org.teavm.jso.typedarrays.Int8Array;

/** Makes a still picture anew from its pixels, and passes plain text. Any other file awaits its owner's consent. */
public final class TabScreener implements Screener {
    /** The ending of the copy, by that of the original. The other kinds may have several pages or frames. */
    private static final Map<String, String> COPIED_AS =
            Map.of("jpg", "jpg", "heic", "jpg", "png", "png", "webp", "png", "bmp", "png");

    /** It is in memory several times over, beside its pixels. */
    private static final int MAX_PICTURE_BYTES = 64 << 20;

    /** Documents that are ZIPs. This page does not unpack one, so only its name says which it is. */
    private static final Set<String> ZIPPED_DOCUMENTS = Set.of(
            "docx", "docm", "xlsx", "xlsm", "xlsb", "pptx", "pptm", "ppsx", "vsdx", "odt", "ods", "odp", "odg", "epub");

    private static final int WEBP_ANIMATION_FLAG = 2;

    private record Copy(String ending, byte[] bytes) implements CleanedCopy {
        @Override
        public long length() {
            return bytes.length;
        }

        @Override
        public byte[] read(long offset, int length) {
            return Arrays.copyOfRange(bytes, (int) offset, (int) offset + length);
        }

        @Override
        public Treatment treatment() {
            return Treatment.CLEANED;
        }

        @Override
        public void onNameFound() {
            throw new AssertionError("pixels are never searched for names");
        }

        @Override
        public void close() {}
    }

    @Override
    public Screening screen(String name, long length, InputStream content) throws IOException {
        var version = new FileVersion(length);
        byte[] start = version.readNext(content);
        Format format = Format.of(start).called(name);
        String ending = COPIED_AS.get(format.ending());
        var picture = new ByteArrayOutputStream();
        boolean keeps = ending != null && length <= MAX_PICTURE_BYTES;
        for (byte[] bytes = start; bytes.length > 0; bytes = version.readNext(content)) {
            format = format.inViewOf(start, bytes);
            if (keeps) picture.write(bytes);
        }
        if (format.verdictAsItIs().isPresent())
            return new Screening(Report.of(format.verdictAsItIs().get(), format), version, List.of());
        if (ending == null) return heldBack("tab_file_other_kind", endingOf(name, format), version);
        try {
            if (!keeps) throw new IOException("too large");
            byte[] original = picture.toByteArray();
            if (moves(original, format.ending())) return heldBack("tab_file_other_kind", format.ending(), version);
            return new Screening(Report.of(Verdict.CLEANED, format), version, List.of(clean(original, ending)));
        } catch (IOException | Malformed _) {
            return heldBack("tab_file_not_redrawn", format.ending(), version);
        }
    }

    /** It reads no names from pictures, so it has none to search for. */
    @Override
    public Optional<Screening> checkAgainst(List<Screening> all, Screening file, Attachment sent) {
        return Optional.empty();
    }

    @Override
    public void close() {}

    /** A copy would have only the first frame. */
    static boolean moves(byte[] picture, String ending) throws Malformed {
        String start = new String(picture, 0, Math.min(picture.length, 64), ISO_8859_1);
        return switch (ending) {
            case "png" ->
                PictureParts.ofPng(picture).stream()
                        .anyMatch(part -> part.kind().equals("acTL"));
            case "webp" ->
                start.startsWith("VP8X", 12) && start.length() > 20 && (start.charAt(20) & WEBP_ANIMATION_FLAG) != 0;
            case "heic" -> start.contains("msf1");
            default -> false;
        };
    }

    private static Copy clean(byte[] picture, String ending) throws IOException, Malformed {
        Int8Array original = Int8Array.fromJavaArray(picture);
        byte[] redrawn = Promises.await(redraw(original, ending.equals("png") ? "image/png" : "image/jpeg"))
                .bytes("bytes");
        byte[] copy = PictureParts.onlyPixels(redrawn, ending);
        Fields comparison = Promises.await(compare(original, Int8Array.fromJavaArray(copy)));
        if (!comparison.flag("alike")) throw new IOException("the copy does not show what the original does");
        return new Copy(ending, copy);
    }

    private static String endingOf(String name, Format format) {
        String own = name.substring(name.lastIndexOf('.') + 1).toLowerCase(Locale.ROOT);
        return format.ending().equals("zip") && ZIPPED_DOCUMENTS.contains(own) ? own : format.ending();
    }

    private static Screening heldBack(String why, String ending, FileVersion version) {
        var report = new Report(Verdict.UNKNOWN_KIND, Text.of(why), ending, List.of(), List.of());
        return new Screening(report, version, List.of());
    }

    @JSBody(
            params = {"picture", "type"},
            script = "return hollowmere.pictures.redraw(picture, type);")
    private static native JSObject redraw(Int8Array picture, String type);

    @JSBody(
            params = {"one", "other"},
            script = "return hollowmere.pictures.compare(one, other);")
    private static native JSObject compare(Int8Array one, Int8Array other);
}
