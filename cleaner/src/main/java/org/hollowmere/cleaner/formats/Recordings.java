package org.hollowmere.cleaner.formats;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Cleans video and sound with ffmpeg, by writing a new container that has only the picture and sound tracks. A track is
 * copied if its codec's own metadata can be left out or cannot exist, and is otherwise encoded again. Each frame of AAC and
 * AC-3 has room for free bytes. A track that was trimmed by an edit list, or cropped by its header, is encoded again too, or it would keep what was cut.
 *
 * <p>The copy must then have only {@linkplain RecordingStructure known parts}, and {@linkplain Playback play as its original}.
 * A copied track that does not play so is encoded again, and an encoded one holds the file back.
 */
final class Recordings {
    /** Slices and parameter sets. The other units are where cameras put captions, places and serial numbers. */
    private static final Map<String, String> PICTURE_UNITS = Map.of("h264", "1-5|7|8", "hevc", "0-34", "av1", "1-4|6");

    private static final Pattern DISCARDED = Pattern.compile("(?m)^(\\d+),.D");
    private static final Pattern FRAME_SIZE = Pattern.compile("(?m)^(width|height)=(\\d{1,9})$");
    private static final Pattern LEADING_CROP =
            Pattern.compile("(frame_crop|conf_win)_(top|left)_offset +[01]+ = [1-9]");
    private static final Pattern CUT_SHORT =
            Pattern.compile("partial file|File ended prematurely|failed to create or replace stream");
    private static final Pattern SECONDS = Pattern.compile("(?m)^(start_time|duration)=(\\d+\\.\\d+)$");
    private static final Pattern TAGS_OF_WAV =
            Pattern.compile("(?s)LIST....(INFO|adtl)|(?i:id3) ....ID3|iXML....<|.RIFF....WAVE"
                    + "|APETAGEX|ID3[\\x02-\\x04]\\x00.{5}[A-Z]{3}|TAG[ -~\\xa0-\\xff]{0,90}\\x00{4}");
    private static final Set<String> STATE_DURATION = Set.of("wav", "aiff", "flac", "mp3", "flv", "mxf");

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

    private final Path original;
    private final Scratch scratch;
    private final Ffmpeg ffmpeg;

    private Recordings(Path original, Scratch scratch) {
        this.original = original;
        this.scratch = scratch;
        ffmpeg = new Ffmpeg(scratch);
    }

    static Copy clean(Original file, Cleaning cleaning) throws IOException {
        Path original = cleaning.scratch.store(file.stream(), file.length);
        var recording = new Recordings(original, cleaning.scratch);
        List<Track> kept = recording.tracksToKeep(cleaning);
        Container container = containerFor(file.ending(), kept);
        Path copy = recording.checkedCopy(kept, container, file.ending(), cleaning);
        Files.delete(original);
        InputStream content = Files.newInputStream(copy);
        long length = Files.size(copy);
        Files.delete(copy);
        return new Copy(container.name().toLowerCase(Locale.ROOT), length, content, null);
    }

    private List<Track> tracksToKeep(Cleaning cleaning) throws IOException {
        List<Track> all = Track.allOf(original, ffmpeg, cleaning::add);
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
            // Dolby Vision without a base layer that is right by itself. ffmpeg cannot apply the rest.
            if (track.sideData("dv_bl_signal_compatibility_id").contains("0")) throw HeldBack.differs("colours");
            if (track.hasAlpha()) cleaning.ask(Hidden.MASKED, "");
            if (ContainerCrop.cutsInto(original, track.size("width"), track.size("height")))
                cleaning.ask(Hidden.CROPPED, "");
        }
        return kept;
    }

    private Path checkedCopy(List<Track> tracks, Container container, String ending, Cleaning cleaning)
            throws IOException {
        // Otherwise half of a video, such as one that is still being copied from a phone, would pass for a whole one.
        if (Truncation.isCutShort(original, ending)) throw new HeldBack(Verdict.NOT_CLEANED);
        Set<Track> copied = copiedOf(tracks, container);
        var source = new Playback(original, tracks, ffmpeg);
        while (true) {
            Path copy = write(tracks, copied, container);
            if (STATE_DURATION.contains(ending) && statedSeconds(copy) + MAX_PADDING_SECONDS < statedSeconds(original))
                throw new HeldBack(Verdict.NOT_CLEANED);
            // If a WAV file does not say where its sound ends, all that follows is taken for sound.
            if (container == Container.WAV && LongFile.anyBlock(copy, TAGS_OF_WAV.asPredicate()))
                throw new HeldBack(Verdict.NOT_CLEANED);
            var result = new Playback(copy, RecordingStructure.check(copy, container.muxer, tracks, ffmpeg), ffmpeg);
            boolean alike = true;
            for (int n = 0; n < tracks.size(); n++) {
                Optional<String> difference = source.difference(n, result, copied.contains(tracks.get(n)));
                if (difference.isEmpty()) continue;
                if (!copied.remove(tracks.get(n))) throw HeldBack.differs(difference.get());
                alike = false;
            }
            if (alike) {
                if (source.hasFaults()) cleaning.note("file_recording_faults");
                return copy;
            }
            Files.delete(copy);
        }
    }

    /** An encoder would shrink all of it to the size of its first picture. */
    private boolean grows(Track track) throws IOException {
        String sizes = ffmpeg.probe("-skip_frame nokey " + frameSizesOf(track), original);
        var first = new HashMap<String, Integer>();
        for (MatchResult side : FRAME_SIZE.matcher(sizes).results().toList()) {
            int pixels = Integer.parseInt(side.group(2));
            if (pixels > first.computeIfAbsent(side.group(1), _ -> pixels)) return true;
        }
        return false;
    }

    /** NaN if the file does not say. */
    private double statedSeconds(Path file) throws IOException {
        String printed = ffmpeg.probe("-v warning -show_entries format=start_time,duration", file);
        if (printed.contains("Estimating duration")) return Double.NaN;
        Map<String, Double> times = SECONDS.matcher(printed)
                .results()
                .collect(Collectors.toMap(time -> time.group(1), time -> Double.valueOf(time.group(2))));
        return times.getOrDefault("duration", Double.NaN) - times.getOrDefault("start_time", 0.0);
    }

    /** Those that need not be encoded again. It readies their headers. */
    private Set<Track> copiedOf(List<Track> tracks, Container container) throws IOException {
        Map<Integer, Long> unplayed = DISCARDED
                .matcher(ffmpeg.probe("-of csv=p=0 -show_entries packet=stream_index,flags", original))
                .results()
                .collect(Collectors.groupingBy(packet -> Integer.valueOf(packet.group(1)), Collectors.counting()));
        var copied = new HashSet<Track>();
        for (Track track : tracks) {
            boolean trimmed = unplayed.getOrDefault(track.index(), 0L) > (track.isSound() ? MAX_PRIMING_PACKETS : 0);
            if (trimmed || !container.copied.matcher(track.codec()).matches()) continue;
            if (track.isPicture() && isCropped(track)) continue;
            boolean mended = track.codec().equals("hevc") && !track.hasPlainHeader();
            if (mended) CodecHeaders.makeHevcPlain(original, track.header());
            if (mended || track.hasPlainHeader()) copied.add(track);
        }
        return copied;
    }

    private boolean isCropped(Track track) throws IOException {
        int cut = FRAME_SIZE
                .matcher(ffmpeg.probe("-apply_cropping 0 -read_intervals %+#2 " + frameSizesOf(track), original))
                .results()
                .mapToInt(stored -> Integer.parseInt(stored.group(2)) - track.size(stored.group(1)))
                .max()
                .orElse(0);
        return cut > MAX_PADDING_PIXELS || (cut > 0 && isCutAtTopOrLeft(track));
    }

    /** Padding is only ever at the bottom and the right. */
    private boolean isCutAtTopOrLeft(Track track) throws IOException {
        String units = PICTURE_UNITS.get(track.codec());
        if (units == null) return false;
        String trace = "-map 0:" + track.index() + " -c copy -frames:v 1 -bsf:v filter_units=pass_types=" + units
                + ",trace_headers -f null -";
        return LEADING_CROP.matcher(ffmpeg.convert("-v info", original, trace)).find();
    }

    private static String frameSizesOf(Track track) {
        return "-select_streams " + track.index() + " -show_entries frame=width,height";
    }

    private static boolean losesAll(List<Track> all, List<Track> kept, Predicate<Track> kind) {
        return all.stream().anyMatch(kind) && kept.stream().noneMatch(kind);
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

    private Path write(List<Track> tracks, Set<Track> asTheyAre, Container container) throws IOException {
        var options = new StringJoiner(" ");
        for (int n = 0; n < tracks.size(); n++) {
            Track track = tracks.get(n);
            boolean copied = asTheyAre.contains(track);
            options.add("-map 0:" + track.index() + " -c:" + n);
            if (copied) options.add("copy");
            else if (track.isSound()) options.add(container.soundEncoder);
            else if (grows(track)) throw HeldBack.differs("size");
            else options.add(pictureEncoder(container, n));
            String units = track.isSound()
                    ? null
                    : PICTURE_UNITS.get(copied ? track.codec() : container == Container.WEBM ? "vp9" : "h264");
            // This makes it write a header of the units that the old one lists, and not copy the old one's bytes.
            String first = copied && !track.hasPlainHeader() ? "hevc_mp4toannexb," : "";
            if (units != null) options.add("-bsf:" + n + " " + first + "filter_units=pass_types=" + units);
            // Apple's players open HEVC only under this name.
            if (copied && track.codec().equals("hevc") && container != Container.MKV)
                options.add("-tag:" + n + " hvc1");
        }
        options.add("-map_metadata -1 -map_metadata:s -1 -map_chapters -1");
        Path copy = scratch.newName("");
        // The same bytes each time, so that an upload can resume.
        options.add("-fflags +bitexact -flags +bitexact -f " + container.muxer + " " + copy);
        if (CUT_SHORT.matcher(ffmpeg.convert("", original, options.toString())).find())
            throw new HeldBack(Verdict.NOT_CLEANED);
        return copy;
    }

    private static String pictureEncoder(Container container, int stream) {
        return (container == Container.WEBM
                        ? "libvpx-vp9 -deadline realtime -cpu-used 6 -b:v 0 -crf 24"
                        : "libx264 -preset veryfast -crf 18")
                + " -pix_fmt:" + stream + " yuv420p -filter:" + stream + " scale=ceil(iw/2)*2:ceil(ih/2)*2 "
                + Ffmpeg.everyPicture(stream);
    }
}
