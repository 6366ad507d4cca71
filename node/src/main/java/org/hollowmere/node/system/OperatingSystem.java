package org.hollowmere.node.system;

import java.io.IOException;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.util.List;
import java.util.Map;

/** What a source's, a journalist's and an administrator's programs need of the system, where Java has no one way. */
public sealed interface OperatingSystem permits Unix, Windows {
    static OperatingSystem current() {
        return System.getProperty("os.name").startsWith("Windows") ? new Windows() : new Unix();
    }

    /** Keeps other users out of a new file. */
    FileAttribute<?> ownerOnlyFile();

    FileAttribute<?> ownerOnlyFolder();

    void syncFile(Path file) throws IOException;

    /** Makes the names in it durable. */
    void syncFolder(Path folder) throws IOException;

    /** Whether the file has a second hard link, such as a backup's. */
    boolean hasOtherName(Path file) throws IOException;

    /** Whether a file can be renamed over one that is open. */
    boolean replacesOpenFiles();

    /** Whether a daemon can have its local socket, and keep it private. */
    boolean runsDaemons();

    /** Whether other users are kept from seeing a process's arguments. */
    boolean hidesArguments();

    /** This program's arguments as they were given, from what the JVM has made of them. */
    String[] arguments(Class<?> main, String[] decoded);

    /** Where programs keep a user's data. */
    Path dataFolder(Map<String, String> environment, String home);

    /** Commands that open a private window at an address that follows them, the best first. None if there is no screen. */
    List<List<String>> privateBrowsers(Map<String, String> environment);
}
