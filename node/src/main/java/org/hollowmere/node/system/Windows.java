package org.hollowmere.node.system;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.AclEntry;
import java.nio.file.attribute.AclEntryFlag;
import java.nio.file.attribute.AclEntryPermission;
import java.nio.file.attribute.AclEntryType;
import java.nio.file.attribute.FileAttribute;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Windows 10 and later. */
final class Windows implements OperatingSystem {
    private static final List<String> PROGRAM_FOLDERS = List.of("ProgramFiles", "ProgramFiles(x86)", "LOCALAPPDATA");
    private static final List<List<String>> BROWSERS = List.of(
            List.of("Mozilla Firefox\\firefox.exe", "--private-window"),
            List.of("Google\\Chrome\\Application\\chrome.exe", "--incognito"),
            List.of("BraveSoftware\\Brave-Browser\\Application\\brave.exe", "--incognito"),
            List.of("Microsoft\\Edge\\Application\\msedge.exe", "--inprivate"));

    private record Acl(String name, List<AclEntry> value) implements FileAttribute<List<AclEntry>> {}

    @Override
    public FileAttribute<?> ownerOnlyFile() {
        return ownerOnly();
    }

    /** What SQLite makes in it, such as a journal, inherits this. */
    @Override
    public FileAttribute<?> ownerOnlyFolder() {
        return ownerOnly(AclEntryFlag.FILE_INHERIT, AclEntryFlag.DIRECTORY_INHERIT);
    }

    @Override
    public void syncFile(Path file) throws IOException {
        try (var channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.force(true);
        }
    }

    @Override
    public void syncFolder(Path folder) throws IOException {
        Win32.flush(folder);
    }

    @Override
    public boolean hasOtherName(Path file) throws IOException {
        return Win32.countLinks(file) > 1;
    }

    @Override
    public boolean replacesOpenFiles() {
        return false;
    }

    @Override
    public boolean runsDaemons() {
        return false;
    }

    @Override
    public boolean hidesArguments() {
        return true;
    }

    /** The JVM puts a question mark, or a letter that looks similar, for each character that the system's code page lacks. */
    @Override
    public String[] arguments(Class<?> main, String[] decoded) {
        List<String> all = Win32.commandLine();
        if (all.size() == 1) return decoded; // After a double click the launcher supplies them.
        int last = Math.max(0, all.indexOf(main.getName())); // A bundle's launcher is not given the class.
        return all.subList(last + 1, all.size()).toArray(String[]::new);
    }

    /** Not the roaming one, which an employer's servers may copy. */
    @Override
    public Path dataFolder(Map<String, String> environment, String home) {
        return Path.of(environment.getOrDefault("LOCALAPPDATA", home));
    }

    @Override
    public List<List<String>> privateBrowsers(Map<String, String> environment) {
        var commands = new ArrayList<List<String>>();
        for (List<String> browser : BROWSERS) {
            for (String variable : PROGRAM_FOLDERS) {
                String folder = environment.get(variable);
                if (folder != null) commands.add(List.of(folder + "\\" + browser.getFirst(), browser.getLast()));
            }
        }
        return commands;
    }

    private static Acl ownerOnly(AclEntryFlag... flags) {
        String user = ProcessHandle.current().info().user().orElseThrow();
        try {
            AclEntry entry = AclEntry.newBuilder()
                    .setType(AclEntryType.ALLOW)
                    .setPrincipal(FileSystems.getDefault()
                            .getUserPrincipalLookupService()
                            .lookupPrincipalByName(user))
                    .setPermissions(AclEntryPermission.values())
                    .setFlags(flags)
                    .build();
            return new Acl("acl:acl", List.of(entry));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
