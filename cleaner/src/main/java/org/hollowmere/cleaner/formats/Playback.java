package org.hollowmere.cleaner.formats;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decodes a recording as a player would, and compares its copy with it. A copied picture track must give the same pixels,
 * and an encoded one nearly the same thumbnails, at the same times. Sound must be as loud, in each channel and at each moment.
 */
final class Playback {
    /** Of a copied track, whose packets are the original's, only this much is decoded: half a minute of full HD. */
    private static final double MAX_COPIED_PIXELS = 2e9;

    /** The places to which a copied track must be able to jump, and the packets within which it must then show a picture. */
    private static final int JUMPS = 3;

    private static final int PACKETS_AFTER_JUMP = 8;

    private static final int THUMBNAIL_SIDE = 16;
    private static final int THUMBNAIL_BYTES = 3 * THUMBNAIL_SIDE * THUMBNAIL_SIDE;

    /** On average over a thumbnail, out of 255. */
    private static final int MAX_COLOUR_ERROR = 8;

    /** Containers differ in how they count an encoder's delay. */
    private static final double MAX_SHIFT_SECONDS = 0.25;

    private static final int LEVELS_A_SECOND = 10;
    private static final int MAX_SHIFT_LEVELS = 2;
    private static final double MAX_ERROR_DECIBELS = 6;
    private static final double SILENCE_DECIBELS = -60;

    private static final Pattern FRAME =
            Pattern.compile("(?m)^0, *-?\\d+, *(-?\\d+), *-?\\d+, *\\d+, (0x\\p{XDigit}+)");
    private static final Pattern SHAPE = Pattern.compile("#dimensions 0: (\\d+)x(\\d+)\\s+#sar 0: (\\d+)/(\\d+)");
    private static final Pattern LEVEL =
            Pattern.compile(" pts:(-?\\d+) +pts_time|astats\\.(\\d+)\\.RMS_level=(-?\\d+\\.\\d+)?");
    private static final Pattern PACKET = Pattern.compile("(?m)^(?:(-?\\d+\\.\\d+)|N/A),([K_])");

    private record Packet(double seconds, boolean isKey) {}

    private record Frame(double seconds, String checksum) {}

    /** The width and the height are those of the upright picture, and the aspect is as it is shown. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Film(int width, int height, double aspect, List<Frame> frames, byte[] thumbnails) {}

    private final Path file;
    private final List<Track> tracks;
    private final Ffmpeg ffmpeg;
    private boolean hasFaults;

    Playback(Path file, List<Track> tracks, Ffmpeg ffmpeg) {
        this.file = file;
        this.tracks = tracks;
        this.ffmpeg = ffmpeg;
    }

    /** What is not the same in track {@code n} of the copy, as {@link HeldBack#differs} takes it. */
    Optional<String> difference(int n, Playback copy, boolean copied) throws IOException {
        Track ours = tracks.get(n);
        Track theirs = copy.tracks.get(n);
        if (ours.isSound()) {
            int channels = theirs.size("channels");
            boolean alike = soundsAlike(levels(ours, channels), copy.levels(theirs, channels));
            // A packet that is not sound may be anything. Where two Ogg files were joined, it has the second one's
            // tags.
            return alike && !(copied && copy.hasFaults) ? Optional.empty() : Optional.of("sound");
        }
        for (String tag : List.of("color_transfer", "color_primaries")) {
            if (!ours.get(tag).matches("|unknown|reserved") && !ours.get(tag).equals(theirs.get(tag)))
                return Optional.of("colours");
        }
        double seconds = Double.POSITIVE_INFINITY;
        if (copied) {
            List<Packet> packets = copy.packets(theirs);
            if (packets.isEmpty() || !keysOf(packets).equals(keysOf(packets(ours))) || !copy.canJump(theirs, packets))
                return Optional.of("pictures");
            int last = (int) (MAX_COPIED_PIXELS / ours.size("width") / ours.size("height"));
            if (last < packets.size()) seconds = packets.get(last).seconds;
        }
        return difference(
                film(ours, seconds, !copied),
                copy.film(theirs, seconds + 2 * MAX_SHIFT_SECONDS, !copied),
                Double.isFinite(seconds));
    }

    /** Whether a decoder has complained of it. */
    boolean hasFaults() {
        return hasFaults;
    }

    private static Optional<String> difference(Film ours, Film theirs, boolean onlyStart) {
        int count = ours.frames.size();
        if (count == 0 || theirs.frames.size() < count || (!onlyStart && theirs.frames.size() > count))
            return Optional.of("pictures");
        // An odd side is stretched to an even one.
        if (Math.abs(theirs.width - ours.width) > 1
                || Math.abs(theirs.height - ours.height) > 1
                || Math.abs(theirs.aspect / ours.aspect - 1) > 0.01) return Optional.of("size");
        for (int i = 0; i < count; i++) {
            Frame frame = ours.frames.get(i);
            if (Math.abs(frame.seconds - theirs.frames.get(i).seconds) > MAX_SHIFT_SECONDS)
                return Optional.of("timing");
            boolean alike = ours.thumbnails.length == 0
                    ? frame.checksum.equals(theirs.frames.get(i).checksum)
                    : colourError(ours.thumbnails, theirs.thumbnails, i) <= MAX_COLOUR_ERROR;
            if (!alike) return Optional.of("pictures");
        }
        return Optional.empty();
    }

    private static int colourError(byte[] ours, byte[] theirs, int frame) {
        int sum = 0;
        for (int at = frame * THUMBNAIL_BYTES; at < (frame + 1) * THUMBNAIL_BYTES; at++)
            sum += Math.abs((ours[at] & 0xff) - (theirs[at] & 0xff));
        return sum / THUMBNAIL_BYTES;
    }

    private static boolean soundsAlike(double[][] ours, double[][] theirs) {
        return ours[0].length > 0
                && IntStream.range(0, ours.length)
                        .allMatch(n -> isHeardIn(ours[n], theirs[n]) && isHeardIn(theirs[n], ours[n]));
    }

    /** Whether the other is about as loud, or louder, near each of the one's moments. */
    private static boolean isHeardIn(double[] one, double[] other) {
        for (int i = 0; i < one.length; i++) {
            double loudest = 0;
            for (int near = Math.max(0, i - MAX_SHIFT_LEVELS);
                    near <= i + MAX_SHIFT_LEVELS && near < other.length;
                    near++) loudest = Math.max(loudest, other[near]);
            if (one[i] > loudest + MAX_ERROR_DECIBELS) return false;
        }
        return true;
    }

    /** In decibels above silence, for each channel. A video's sound is placed by its timestamps, so that it is compared in step with the picture. */
    private double[][] levels(Track track, int channels) throws IOException {
        boolean inStep = tracks.stream().anyMatch(Track::isPicture);
        String filters =
                "aresample=8000:async=" + (inStep ? 1 : 0) + ",aformat=sample_fmts=flt:channel_layouts=" + channels
                        + "c,asetnsamples=" + 8000 / LEVELS_A_SECOND
                        + ",astats=metadata=1:reset=1:measure_perchannel=RMS_level:measure_overall=none,ametadata=print";
        String printed =
                decode("-v info -nostats -hide_banner", "-map 0:" + track.index() + " -af " + filters + " -f null -");
        double[][] levels = new double[channels][0];
        int at = -1;
        for (Matcher found = LEVEL.matcher(printed); found.find(); ) {
            if (found.group(1) != null) {
                at = inStep ? Math.max(0, (int) (LEVELS_A_SECOND * Long.parseLong(found.group(1)) / 8000)) : at + 1;
                continue;
            }
            int channel = Integer.parseInt(found.group(2)) - 1;
            if (at >= levels[channel].length) levels[channel] = Arrays.copyOf(levels[channel], 2 * at + 1);
            if (found.group(3) != null)
                levels[channel][at] =
                        Math.max(levels[channel][at], Double.parseDouble(found.group(3)) - SILENCE_DECIBELS);
        }
        return levels;
    }

    private Film film(Track track, double seconds, boolean withThumbnails) throws IOException {
        Path listed = ffmpeg.scratch().newName("");
        Path small = ffmpeg.scratch().newName("");
        String each = "-map 0:" + track.index() + " " + Ffmpeg.everyPicture(0);
        String outputs = each + " -f framecrc " + listed;
        if (withThumbnails)
            outputs += " " + each + " -sws_flags area+full_chroma_int+full_chroma_inp -s " + THUMBNAIL_SIDE + "x"
                    + THUMBNAIL_SIDE + " -pix_fmt rgb24 -f rawvideo " + small;
        var _ = decode(Double.isFinite(seconds) ? "-t " + Math.round(1000 * seconds) + "ms" : "", outputs);
        String printed = Files.readString(listed);
        byte[] thumbnails = withThumbnails ? Files.readAllBytes(small) : new byte[0];
        Files.delete(listed);
        Files.deleteIfExists(small);
        List<Frame> frames = FRAME.matcher(printed)
                .results()
                .map(frame -> new Frame(Long.parseLong(frame.group(1)) / 90_000.0, frame.group(2)))
                .toList();
        int[] shape = SHAPE.matcher(printed)
                .results()
                .flatMap(found -> Stream.of(1, 2, 3, 4).map(found::group))
                .mapToInt(Integer::parseInt)
                .toArray();
        if (shape.length == 0) return new Film(0, 0, 1, List.of(), thumbnails);
        return new Film(
                shape[0],
                shape[1],
                (shape[2] == 0 ? 1 : (double) shape[2] / shape[3]) * shape[0] / shape[1],
                frames,
                thumbnails);
    }

    /** The other tracks are read too, since ffmpeg may count time from the first packet of those that it reads. */
    private String decode(String inputOptions, String outputs) throws IOException {
        String all = tracks.stream().map(track -> " -map 0:" + track.index()).collect(Collectors.joining());
        String printed = ffmpeg.convert(inputOptions, file, outputs + all + " -c:v copy -f null -");
        hasFaults |= printed.contains("while decoding") || printed.contains("Decoding error");
        return printed;
    }

    /** From the first key frame on. Nothing before that can be shown. */
    private List<Packet> packets(Track track) throws IOException {
        String listed =
                ffmpeg.probe("-of csv=p=0 -show_entries packet=pts_time,flags -select_streams " + track.index(), file);
        return PACKET.matcher(listed)
                .results()
                .map(packet -> new Packet(
                        packet.group(1) == null ? 0 : Double.parseDouble(packet.group(1)),
                        packet.group(2).equals("K")))
                .dropWhile(packet -> !packet.isKey)
                .toList();
    }

    private static List<Boolean> keysOf(List<Packet> packets) {
        return packets.stream().map(Packet::isKey).toList();
    }

    /** With open groups of pictures, a decoder starts only at a recovery point, which is among the messages that a copy lacks. */
    private boolean canJump(Track track, List<Packet> packets) throws IOException {
        for (int jump = 1; jump <= JUMPS; jump++) {
            long millis = Math.round(1000 * packets.get((packets.size() - 1) * jump / JUMPS).seconds);
            String shown = ffmpeg.probe(
                    "-read_intervals " + millis + "ms%+#" + PACKETS_AFTER_JUMP
                            + " -show_entries frame=width -select_streams " + track.index(),
                    file);
            if (!shown.contains("width=")) return false;
        }
        return true;
    }
}
