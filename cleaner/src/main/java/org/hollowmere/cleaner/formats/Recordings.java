package org.hollowmere.cleaner.formats;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Cleans video and sound with ffmpeg, by writing a new container that has only the picture and sound tracks. A track is
 * copied if its codec's own metadata can be left out or cannot exist, and is otherwise encoded again. Each frame of AAC and
 * AC-3 has room for free bytes. A track that was trimmed by an edit list, or cropped by its header, is encoded again too, or it would keep what was cut.
 */
final class Recordings {
    /** No playlist or reference can make it read another file, or the network. */
    private static final List<String> ONLY_THIS_FILE = List.of(
            "-v",
            "error",
            "-protocol_whitelist",
            "file",
            "-format_whitelist",
            "mov,matroska,avi,wav,aiff,asf,ogg,flac,mp3,aac,amr,caf,flv,mpeg,mxf,mpegts");

    /** Slices and parameter sets. The other units are where cameras put captions, places and serial numbers. */
    private static final Map<String, String> PICTURE_UNITS = Map.of("h264", "1-5|7|8", "hevc", "0-34", "av1", "1-4|6");

    private static final Pattern ENTRY =
            Pattern.compile("(?m)^(?:format|streams\\.stream\\.(\\d+))\\.([^=]+)=\"?(.*?)\"?$");
    private static final Pattern DUMPED = Pattern.compile("\\\\n\\p{XDigit}{8}: ([\\p{XDigit} ]{39})");
    private static final Pattern DISCARDED = Pattern.compile("(?m)^(\\d+),.D");
    private static final Pattern FRAME_SIZE = Pattern.compile("(?m)^(width|height)=(\\d{1,9})$");
    private static final Pattern LEADING_CROP =
            Pattern.compile("(frame_crop|conf_win)_(top|left)_offset +[01]+ = [1-9]");
    private static final Pattern CUT_SHORT = Pattern.compile("partial file|File ended prematurely");
    private static final Pattern SECONDS = Pattern.compile("(?m)^(start_time|duration)=(\\d+\\.\\d+)$");
    private static final Pattern TAGS_OF_WAV =
            Pattern.compile("(?s)LIST....(INFO|adtl)|(?i:id3) ....ID3|iXML....<|.RIFF....WAVE"
                    + "|APETAGEX|ID3[\\x02-\\x04]\\x00.{5}[A-Z]{3}|TAG[ -~\\xa0-\\xff]{0,90}\\x00{4}");
    private static final Set<String> STATE_DURATION = Set.of("wav", "aiff", "flac", "mp3", "flv", "mxf");
    private static final Pattern STRUCTURE =
            Pattern.compile("(?i)major_brand|minor_version|compatible_brands|language|vendor_id|duration|alpha_mode");
    private static final Set<String> STILLS = Set.of("mjpeg", "png", "bmp", "gif", "tiff", "webp");

    /** An encoder of sound begins with a few packets that are not played. */
    private static final int MAX_PRIMING_PACKETS = 4;

    /** Containers count the silence that encoders add in different ways. */
    private static final double MAX_PADDING_SECONDS = 0.5;

    /** An encoder fills a picture up to whole blocks. */
    private static final int MAX_PADDING_PIXELS = 15;

    private enum Container {
        MP4("mp4", "h264|hevc|av1|vp9|alac|opus", "aac -b:a 160k"),
        MOV("mov", "h264|hevc|alac|pcm_[sf](16|24|32)[bl]e", "aac -b:a 160k"),
        M4A("ipod", "alac", "aac -b:a 128k"),
        WEBM("webm", "vp[89]|av1|opus", "libvorbis -q:a 6"),
        MKV("matroska", "h264|hevc|av1|vp[89]|opus|flac", "libvorbis -q:a 6"),
        OGG("ogg", "opus", "libvorbis -q:a 6"),
        MP3("mp3", "", "libmp3lame -q:a 2"),
        FLAC("flac", "", "flac"),
        WAV("wav", "pcm_([sf](16|24|32|64)le|u8|[am]u?law)", "pcm_s24le");

        final String muxer;
        final Pattern copied;
        final String soundEncoder;

        Container(String muxer, String copied, String soundEncoder) {
            this.muxer = muxer;
            this.copied = Pattern.compile(copied);
            this.soundEncoder = soundEncoder;
        }
    }

    private record Track(int index, Map<String, String> entries) {
        String get(String key) {
            return entries.getOrDefault(key, "");
        }

        String codec() {
            return get("codec_name");
        }

        boolean isSound() {
            return get("codec_type").equals("audio");
        }

        /** A cover is a picture track too, but does not move. */
        boolean isPicture() {
            boolean cover = get("disposition.attached_pic").equals("1")
                    || get("disposition.timed_thumbnails").equals("1")
                    || (STILLS.contains(codec()) && get("nb_frames").equals("1"));
            return get("codec_type").equals("video") && !cover;
        }

        /** From ffprobe's dump, whose lines have an offset, 16 bytes in hexadecimal, and the same as text. */
        byte[] header() {
            return HexFormat.of()
                    .parseHex(DUMPED.matcher(get("extradata"))
                            .results()
                            .map(line -> line.group(1).replace(" ", ""))
                            .collect(Collectors.joining()));
        }

        /** Only the tracks of MP4 and QuickTime files have both an id and a count of frames. */
        boolean isSwitchedOff() {
            return get("disposition.default").equals("0")
                    && get("id").startsWith("0x")
                    && get("nb_frames").matches("\\d+");
        }

        boolean hasAlpha() {
            return get("pix_fmt").matches("(yuva|ayuv|gbrap|ya\\d|rgba|bgra|argb|abgr).*")
                    || (get("tags.alpha_mode") + get("tags.ALPHA_MODE")).contains("1");
        }

        int size(String side) {
            return Integer.parseInt(get(side));
        }

        boolean hasPlainHeader() {
            return CodecHeaders.isPlain(codec(), header());
        }

        boolean isReadable() {
            return !codec().isEmpty() && !codec().equals("unknown");
        }
    }

    private Recordings() {}

    static Copy clean(Original file, Cleaning cleaning) throws IOException {
        Path original = cleaning.scratch.store(file.stream(), file.length);
        List<Track> all = probe(original, cleaning.scratch, cleaning::add);
        List<Track> kept = all.stream()
                .filter(track -> (track.isPicture() || track.isSound()) && track.isReadable())
                .toList();
        // Phones add a second sound track in a codec of their own, but the only picture or sound must not be lost.
        if (kept.isEmpty() || losesAll(all, kept, Track::isPicture) || losesAll(all, kept, Track::isSound)) {
            throw new HeldBack(Verdict.NOT_CLEANED);
        }
        if (kept.size() < all.size()) {
            cleaning.add(Finding.of(Finding.Kind.TRACKS, "", ""));
            cleaning.note("file_recording");
        }
        // A screen recorder may keep the microphone in a second track, and players play only one of each kind.
        if (kept.stream().map(Track::isSound).distinct().count() < kept.size()
                || kept.stream().anyMatch(Track::isSwitchedOff)) cleaning.ask(Hidden.TRACKS, "");
        for (Track track : kept) {
            if (!track.isPicture()) continue;
            if (track.hasAlpha()) cleaning.ask(Hidden.MASKED, "");
            if (ContainerCrop.cutsInto(original, track.size("width"), track.size("height")))
                cleaning.ask(Hidden.CROPPED, "");
        }
        Container container = containerFor(file.ending(), kept);
        Path copy = cleaning.scratch.newName("");
        Set<Track> copied = copiedOf(kept, container, original, cleaning.scratch);
        for (Track track : kept) {
            if (track.isPicture() && !copied.contains(track) && grows(track, original, cleaning.scratch))
                throw new HeldBack(Verdict.NOT_CLEANED);
        }
        // Otherwise half of a video, such as one that is still being copied from a phone, would pass for a whole one.
        if (Truncation.isCutShort(original, file.ending())
                || CUT_SHORT
                        .matcher(cleaning.scratch.run(command(original, kept, copied, container, copy)))
                        .find()
                || (STATE_DURATION.contains(file.ending()) && endsEarly(copy, original, cleaning.scratch))) {
            throw new HeldBack(Verdict.NOT_CLEANED);
        }
        if (!probe(copy, cleaning.scratch, (_, _) -> {}).stream().allMatch(Track::hasPlainHeader)) {
            throw new HeldBack(Verdict.NOT_CLEANED);
        }
        // If a WAV file does not say where its sound ends, all that follows is taken for sound.
        if (container == Container.WAV && LongFile.anyBlock(copy, TAGS_OF_WAV.asPredicate()))
            throw new HeldBack(Verdict.NOT_CLEANED);
        Files.delete(original);
        InputStream content = Files.newInputStream(copy);
        long length = Files.size(copy);
        Files.delete(copy);
        return new Copy(container.name().toLowerCase(Locale.ROOT), length, content, null);
    }

    /** An encoder would shrink all of it to the size of its first picture. */
    private static boolean grows(Track track, Path file, Scratch scratch) throws IOException {
        var command = new ArrayList<>(List.of("ffprobe", "-skip_frame", "nokey"));
        command.addAll(List.of("-select_streams", "" + track.index, "-show_entries", "frame=width,height"));
        command.addAll(ONLY_THIS_FILE);
        command.add(file.toString());
        var first = new HashMap<String, Integer>();
        for (MatchResult side :
                FRAME_SIZE.matcher(scratch.run(command)).results().toList()) {
            int pixels = Integer.parseInt(side.group(2));
            if (pixels > first.computeIfAbsent(side.group(1), _ -> pixels)) return true;
        }
        return false;
    }

    private static boolean endsEarly(Path copy, Path original, Scratch scratch) throws IOException {
        return statedSeconds(copy, scratch) + MAX_PADDING_SECONDS < statedSeconds(original, scratch);
    }

    /** NaN if the file does not say. */
    private static double statedSeconds(Path file, Scratch scratch) throws IOException {
        var command = new ArrayList<>(List.of("ffprobe", "-show_entries", "format=start_time,duration"));
        command.addAll(ONLY_THIS_FILE);
        command.set(command.indexOf("error"), "warning");
        command.add(file.toString());
        String printed = scratch.run(command);
        if (printed.contains("Estimating duration")) return Double.NaN;
        Map<String, Double> times = SECONDS.matcher(printed)
                .results()
                .collect(Collectors.toMap(time -> time.group(1), time -> Double.valueOf(time.group(2))));
        return times.getOrDefault("duration", Double.NaN) - times.getOrDefault("start_time", 0.0);
    }

    /** Those that need not be encoded again. It readies their headers. */
    private static Set<Track> copiedOf(List<Track> tracks, Container container, Path file, Scratch scratch)
            throws IOException {
        var command =
                new ArrayList<>(List.of("ffprobe", "-of", "csv=p=0", "-show_entries", "packet=stream_index,flags"));
        command.addAll(ONLY_THIS_FILE);
        command.add(file.toString());
        Map<Integer, Long> unplayed = DISCARDED
                .matcher(scratch.run(command))
                .results()
                .collect(Collectors.groupingBy(packet -> Integer.valueOf(packet.group(1)), Collectors.counting()));
        var copied = new HashSet<Track>();
        for (Track track : tracks) {
            boolean trimmed = unplayed.getOrDefault(track.index, 0L) > (track.isSound() ? MAX_PRIMING_PACKETS : 0);
            if (trimmed || !container.copied.matcher(track.codec()).matches()) continue;
            if (track.isPicture() && isCropped(track, file, scratch)) continue;
            boolean mended = track.codec().equals("hevc") && !track.hasPlainHeader();
            if (mended) CodecHeaders.makeHevcPlain(file, track.header());
            if (mended || track.hasPlainHeader()) copied.add(track);
        }
        return copied;
    }

    private static boolean isCropped(Track track, Path file, Scratch scratch) throws IOException {
        var command = new ArrayList<>(List.of("ffprobe", "-apply_cropping", "0", "-read_intervals", "%+#2"));
        command.addAll(List.of("-select_streams", "" + track.index, "-show_entries", "frame=width,height"));
        command.addAll(ONLY_THIS_FILE);
        command.add(file.toString());
        int cut = FRAME_SIZE
                .matcher(scratch.run(command))
                .results()
                .mapToInt(stored -> Integer.parseInt(stored.group(2)) - track.size(stored.group(1)))
                .max()
                .orElse(0);
        return cut > MAX_PADDING_PIXELS || (cut > 0 && isCutAtTopOrLeft(track, file, scratch));
    }

    /** Padding is only ever at the bottom and the right. */
    private static boolean isCutAtTopOrLeft(Track track, Path file, Scratch scratch) throws IOException {
        String units = PICTURE_UNITS.get(track.codec());
        if (units == null) return false;
        var command = new ArrayList<>(List.of("ffmpeg", "-nostdin"));
        command.addAll(ONLY_THIS_FILE);
        command.set(command.indexOf("error"), "info");
        command.addAll(List.of("-i", file.toString(), "-map", "0:" + track.index, "-c", "copy", "-frames:v", "1"));
        command.addAll(List.of("-bsf:v", "filter_units=pass_types=" + units + ",trace_headers", "-f", "null", "-"));
        return LEADING_CROP.matcher(scratch.run(command)).find();
    }

    private static boolean losesAll(List<Track> all, List<Track> kept, Predicate<Track> kind) {
        return all.stream().anyMatch(kind) && kept.stream().noneMatch(kind);
    }

    private static List<Track> probe(Path file, Scratch scratch, BiConsumer<String, String> tags) throws IOException {
        var command = new ArrayList<>(List.of("ffprobe", "-of", "flat", "-show_streams", "-show_data", "-show_format"));
        command.addAll(ONLY_THIS_FILE);
        command.add(file.toString());
        var tracks = new TreeMap<Integer, Track>();
        for (MatchResult entry : ENTRY.matcher(scratch.run(command)).results().toList()) {
            String key = entry.group(2);
            if (key.startsWith("tags.") && !STRUCTURE.matcher(key.substring(5)).matches()) {
                tags.accept(key.replaceFirst("tags\\.(com_apple_quicktime_|com_android_)?", ""), entry.group(3));
            } else if (entry.group(1) != null) {
                tracks.computeIfAbsent(Integer.valueOf(entry.group(1)), index -> new Track(index, new HashMap<>()))
                        .entries
                        .put(key, entry.group(3));
            }
        }
        return List.copyOf(tracks.values());
    }

    /** The original's own, if it is one that every player opens. */
    private static Container containerFor(String ending, List<Track> tracks) {
        boolean moving = tracks.stream().anyMatch(Track::isPicture);
        if (ending.equals("webm") || ending.equals("mkv")) {
            boolean fits = tracks.stream().allMatch(track -> track.codec().matches("vp[89]|av1|opus|vorbis"));
            return fits ? Container.WEBM : Container.MKV;
        }
        if (moving) return ending.equals("mov") ? Container.MOV : Container.MP4;
        if (tracks.size() > 1) return Container.M4A;
        String codec = tracks.getFirst().codec();
        if (codec.startsWith("pcm_")) return Container.WAV;
        return switch (codec) {
            case "mp3" -> Container.MP3;
            case "flac" -> Container.FLAC;
            case "opus", "vorbis" -> Container.OGG;
            default -> Container.M4A;
        };
    }

    private static List<String> command(
            Path original, List<Track> tracks, Set<Track> asTheyAre, Container container, Path copy) {
        var command = new ArrayList<>(List.of("ffmpeg", "-nostdin"));
        command.addAll(ONLY_THIS_FILE);
        command.addAll(List.of("-i", original.toString()));
        for (int n = 0; n < tracks.size(); n++) {
            Track track = tracks.get(n);
            boolean copied = asTheyAre.contains(track);
            command.addAll(List.of("-map", "0:" + track.index, "-c:" + n));
            if (copied) command.add("copy");
            else if (track.isSound()) command.addAll(List.of(container.soundEncoder.split(" ")));
            else
                command.addAll(List.of(
                        "libx264",
                        "-preset",
                        "veryfast",
                        "-crf",
                        "18",
                        "-pix_fmt:" + n,
                        "yuv420p",
                        "-filter:" + n,
                        "pad=ceil(iw/2)*2:ceil(ih/2)*2"));
            String units = track.isSound() ? null : PICTURE_UNITS.get(copied ? track.codec() : "h264");
            // This makes it write a header of the units that the old one lists, and not copy the old one's bytes.
            String first = copied && !track.hasPlainHeader() ? "hevc_mp4toannexb," : "";
            if (units != null) command.addAll(List.of("-bsf:" + n, first + "filter_units=pass_types=" + units));
            // Apple's players open HEVC only under this name.
            if (copied && track.codec().equals("hevc") && container != Container.MKV)
                command.addAll(List.of("-tag:" + n, "hvc1"));
        }
        command.addAll(List.of("-map_metadata", "-1", "-map_metadata:s", "-1", "-map_chapters", "-1"));
        // The same bytes each time, so that an upload can resume.
        command.addAll(List.of("-fflags", "+bitexact", "-flags", "+bitexact", "-f", container.muxer, copy.toString()));
        return command;
    }
}
