package org.hollowmere.cleaner.formats;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs ffmpeg or ffprobe on one file, and returns what it printed. Options are separated by spaces, so none may have one. */
record Ffmpeg(Scratch scratch) {
    /** No playlist or reference can make it read another file, or the network. */
    private static final String ONLY_THIS_FILE = "-v error -protocol_whitelist file"
            + " -format_whitelist mov,matroska,avi,wav,aiff,asf,ogg,flac,mp3,aac,amr,caf,flv,mpeg,mxf,mpegts";

    /** Each picture keeps its own time. Otherwise some would be dropped or repeated, to suit a constant rate. */
    static String everyPicture(int stream) {
        return "-fps_mode:" + stream + " vfr -enc_time_base:" + stream + " 1:90000";
    }

    String probe(String options, Path file) throws IOException {
        return run("ffprobe", options, file, "");
    }

    String convert(String inputOptions, Path file, String outputs) throws IOException {
        return run("ffmpeg -nostdin", inputOptions, file, outputs);
    }

    private String run(String program, String before, Path file, String after) throws IOException {
        var command = new ArrayList<>(words(program + " " + ONLY_THIS_FILE + " " + before));
        command.addAll(List.of("-i", file.toString()));
        command.addAll(words(after));
        return scratch.run(command);
    }

    private static List<String> words(String options) {
        return options.isBlank() ? List.of() : List.of(options.strip().split(" +"));
    }
}
