package org.hollowmere.cleaner.formats;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** Checks that a recording's copy has only known parts. Whatever else ffmpeg carries over, in any version, holds it back. */
final class RecordingStructure {
    /** ffmpeg's own words, which are the same in every copy. */
    private static final Pattern FIXED_TAG = Pattern.compile(
            "(?i)handler_name=(Video|Sound)Handler|stereo_mode=[a-z_]+|encoder=(ffmpeg|Lav[fc]( (libx264|libvpx-vp9|libvorbis|libmp3lame|lame|flac|aac))?)");

    /** Each is a few numbers that say how to show the picture or play the sound. */
    private static final Set<String> SIDE_DATA = Set.of(
            "Display Matrix",
            "Stereo 3D",
            "Spherical Mapping",
            "Mastering display metadata",
            "Content light level metadata",
            "Ambient viewing environment",
            "Frame Cropping",
            "CPB properties",
            "Audio Service Type");

    private RecordingStructure() {}

    /** Returns the copy's tracks, which are those that were {@code kept} of the original, in their order. */
    static List<Track> check(Path copy, String muxer, List<Track> kept, Ffmpeg ffmpeg) throws IOException {
        switch (muxer) {
            case "mp4", "mov", "ipod" -> Mp4Boxes.keepKnown(copy);
            case "webm", "matroska" ->
                MatroskaElements.check(copy, kept.stream().anyMatch(Track::hasAlpha));
            default -> {
                // The others have no room for anything but sound and tags.
            }
        }
        List<Track> tracks = Track.allOf(copy, ffmpeg, (tag, value) -> {
            if (!FIXED_TAG.matcher(tag + "=" + value).matches()) throw HeldBack.keeps(tag);
        });
        if (!tracks.stream()
                .map(Track::isSound)
                .toList()
                .equals(kept.stream().map(Track::isSound).toList())) throw HeldBack.differs("tracks");
        for (Track track : tracks) {
            if (!track.hasPlainHeader()) throw HeldBack.keeps(track.codec());
            for (String kind : track.sideData("side_data_type")) {
                if (!SIDE_DATA.contains(kind)) throw HeldBack.keeps(kind);
            }
        }
        return tracks;
    }
}
