package org.hollowmere.daemon.browse;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.hollowmere.node.store.PrivateFiles;
import org.hollowmere.text.Problem;

/**
 * A Chromium with a profile of its own, which is erased afterwards. See journal/bugs/browser-went-round-the-proxy.md for what
 * each setting stops.
 */
public final class Chromium implements AutoCloseable {
    private static final List<String> PROGRAMS = List.of("chromium", "chromium-browser", "google-chrome");
    private static final Path MEMORY = Path.of("/dev/shm");
    private static final Pattern PLAIN_ORIGIN = Pattern.compile("(?i)http://[a-z0-9.-]+(:[0-9]+)?");
    private static final String NO_DIRECT_UDP = "disable_non_proxied_udp";

    private static final List<String> FLAGS = List.of(
            // Or it would take a long round trip for a slow line, and ask for few files at once.
            "--force-effective-connection-type=4G",
            // Versions differ in which of these they read, and the preference below is a third way to say it.
            "--webrtc-ip-handling-policy=" + NO_DIRECT_UDP,
            "--force-webrtc-ip-handling-policy=" + NO_DIRECT_UDP,
            "--disable-quic",
            // Both ask the local network by multicast: for screens, and for the names that a page gives WebRTC.
            "--disable-features=MediaRouter,WebRtcHideLocalIpsWithMdns",
            // An extension that is installed for all users could choose another proxy.
            "--disable-extensions",
            "--disable-background-networking",
            "--disable-component-update",
            "--disable-breakpad",
            "--disable-sync",
            "--no-pings",
            "--no-first-run",
            "--no-default-browser-check",
            "--password-store=basic",
            "--lang=en-US");

    /** Crash dumps, which have addresses and pages in them, go to these whatever the flags say. So do some caches. */
    private static final List<String> FOLDER_VARIABLES =
            List.of("XDG_CONFIG_HOME", "CHROME_CONFIG_HOME", "BREAKPAD_DUMP_LOCATION", "XDG_CACHE_HOME", "TMPDIR");

    private final Path profile;
    private final Process process;

    private Chromium(Path profile, Process process) {
        this.profile = profile;
        this.process = process;
    }

    public static Chromium start(int socksPort, String url, List<String> moreFlags) throws Problem {
        try {
            String name = "hollowmere-browser";
            Path profile = Files.isWritable(MEMORY)
                    ? Files.createTempDirectory(MEMORY, name)
                    : Files.createTempDirectory(name);
            Path settings = Files.createDirectory(profile.resolve("Default"));
            Files.writeString(settings.resolve("Preferences"), preferences(socksPort));
            Matcher origin = PLAIN_ORIGIN.matcher(url);
            if (origin.lookingAt())
                Files.writeString(
                        settings.resolve("Network Persistent State"), ParallelRequests.networkState(origin.group()));
            for (String program : PROGRAMS) {
                try {
                    return new Chromium(
                            profile,
                            command(program, profile, socksPort, url, moreFlags).start());
                } catch (IOException _) {
                    // It is not installed.
                }
            }
            PrivateFiles.deleteTree(profile);
        } catch (IOException e) {
            throw Problem.cannot("make a profile for the browser", e, "Check that there is room for temporary files.");
        }
        throw new Problem(
                "Neither Chromium nor Google Chrome is installed.",
                "Install Chromium. Other browsers are not started, since they have not been tested for leaks.");
    }

    /** Until its last window is closed. */
    public void await() throws Problem, InterruptedException {
        if (process.waitFor() == 0) return;
        try (var lines = Files.newBufferedReader(profile.resolve("log"), ISO_8859_1)) {
            String last = lines.lines().reduce("", (_, next) -> next);
            throw new Problem("The browser has failed. " + last, "It needs a screen, and does not run as root.");
        } catch (IOException _) {
            // It was ended by close.
        }
    }

    @Override
    public synchronized void close() {
        List<ProcessHandle> all = Stream.concat(process.descendants(), Stream.of(process.toHandle()))
                .toList();
        all.forEach(ProcessHandle::destroyForcibly);
        process.onExit().join();
        try {
            PrivateFiles.deleteTree(profile);
        } catch (IOException e) {
            System.err.println("Cannot erase the browser's profile, " + profile + ": " + Problem.describe(e) + ".");
        }
    }

    /** A content setting of 2 blocks it for every site. */
    private static String preferences(int socksPort) {
        return """
            {"proxy": {"mode": "pac_script", "pac_mandatory": true, "pac_url": "%s"},
             "webrtc": {"ip_handling_policy": "%s"},
             "intl": {"accept_languages": "en-US,en", "selected_languages": "en-US,en"},
             "net": {"network_prediction_options": 2},
             "search": {"suggest_enabled": false},
             "profile": {"default_content_setting_values":
               {"geolocation": 2, "media_stream_camera": 2, "media_stream_mic": 2, "notifications": 2,
                "sensors": 2, "idle_detection": 2, "local_fonts": 2, "window_placement": 2, "midi_sysex": 2,
                "usb_guard": 2, "serial_guard": 2, "hid_guard": 2, "bluetooth_guard": 2, "payment_handler": 2}}}
            """.formatted(ParallelRequests.proxyScript(socksPort), NO_DIRECT_UDP);
    }

    private static ProcessBuilder command(
            String program, Path profile, int socksPort, String url, List<String> moreFlags) {
        var command = new ArrayList<>(List.of(program, "--user-data-dir=" + profile));
        // No name is looked up, and no port but the proxy's is dialled. That holds if a policy replaces the proxy, and
        // for this machine and its link-local neighbours, which Chromium never shows to a proxy's script.
        command.add("--host-resolver-rules=" + ParallelRequests.resolverRule(socksPort) + " , MAP * ~NOTFOUND");
        command.addAll(FLAGS);
        command.addAll(moreFlags);
        Matcher origin = PLAIN_ORIGIN.matcher(url);
        // An address is its site's key, and all is encrypted up to that site's router: which is what https promises.
        if (origin.lookingAt()) command.add("--unsafely-treat-insecure-origin-as-secure=" + origin.group());
        command.add(url);
        var builder = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(profile.resolve("log").toFile());
        for (String folder : FOLDER_VARIABLES) builder.environment().put(folder, profile.toString());
        builder.environment().put("TZ", "UTC");
        builder.environment().put("LANGUAGE", "en_US");
        return builder;
    }
}
