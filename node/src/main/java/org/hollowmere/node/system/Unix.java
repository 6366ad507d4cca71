package org.hollowmere.node.system;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;

/** Linux and macOS. */
final class Unix implements OperatingSystem {
    private static final List<List<String>> BROWSERS = List.of(
            List.of("firefox", "--private-window"),
            List.of("firefox-esr", "--private-window"),
            List.of("chromium", "--incognito"),
            List.of("chromium-browser", "--incognito"),
            List.of("google-chrome", "--incognito"),
            List.of("brave-browser", "--incognito"),
            List.of("microsoft-edge", "--inprivate"));

    @Override
    public FileAttribute<?> ownerOnlyFile() {
        return PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
    }

    @Override
    public FileAttribute<?> ownerOnlyFolder() {
        return PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));
    }

    @Override
    public void syncFile(Path file) throws IOException {
        try (var channel = FileChannel.open(file, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }

    @Override
    public void syncFolder(Path folder) throws IOException {
        syncFile(folder);
    }

    @Override
    public boolean hasOtherName(Path file) throws IOException {
        return (int) Files.getAttribute(file, "unix:nlink") > 1;
    }

    @Override
    public boolean replacesOpenFiles() {
        return true;
    }

    @Override
    public boolean runsDaemons() {
        return true;
    }

    @Override
    public boolean hidesArguments() {
        return false;
    }

    @Override
    public String[] arguments(Class<?> main, String[] decoded) {
        return decoded;
    }

    @Override
    public Path dataFolder(Map<String, String> environment, String home) {
        String xdg = environment.get("XDG_DATA_HOME");
        return xdg != null && xdg.startsWith("/") ? Path.of(xdg) : Path.of(home, ".local", "share");
    }

    @Override
    public List<List<String>> privateBrowsers(Map<String, String> environment) {
        return environment.containsKey("DISPLAY") || environment.containsKey("WAYLAND_DISPLAY") ? BROWSERS : List.of();
    }
}
