package org.hollowmere.cleaner.formats;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** One track of a recording, as ffprobe describes it. */
record Track(int index, Map<String, String> entries) {
    private static final Pattern ENTRY =
            Pattern.compile("(?m)^(?:format|streams\\.stream\\.(\\d+))\\.([^=]+)=\"?(.*?)\"?$");
    private static final Pattern DUMPED = Pattern.compile("\\\\n\\p{XDigit}{8}: ([\\p{XDigit} ]{39})");
    private static final Pattern STRUCTURE =
            Pattern.compile("(?i)major_brand|minor_version|compatible_brands|language|vendor_id|duration|alpha_mode");
    private static final Set<String> STILLS = Set.of("mjpeg", "png", "bmp", "gif", "tiff", "webp");

    /** The file's and the tracks' {@code tags} are reported too, except those that say how it is stored. */
    static List<Track> allOf(Path file, Ffmpeg ffmpeg, BiConsumer<String, String> tags) throws IOException {
        String printed = ffmpeg.probe("-of flat -show_streams -show_data -show_format", file);
        var tracks = new TreeMap<Integer, Track>();
        for (MatchResult entry : ENTRY.matcher(printed).results().toList()) {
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

    /** The values of an entry of its side data, where ffmpeg keeps what is neither a packet nor a tag. */
    List<String> sideData(String name) {
        return entries.entrySet().stream()
                .filter(entry -> entry.getKey().startsWith("side_data_list.")
                        && entry.getKey().endsWith("." + name))
                .map(Map.Entry::getValue)
                .sorted()
                .toList();
    }
}
