package org.hollowmere.daemon.cli;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.hollowmere.client.Client;
import org.hollowmere.client.Json;
import org.hollowmere.client.Refusal;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.garlic.SiteInvitation;
import org.hollowmere.daemon.serve.ProxyHeader;
import org.hollowmere.node.store.DataDirectory;
import org.hollowmere.node.store.FileFormat;
import org.hollowmere.node.store.PrivateFiles;
import org.hollowmere.node.store.ReaderList;
import org.hollowmere.text.Problem;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "keys",
        description = {
            "Back up a destination's keys, move them to another router, delete them, or invite readers.",
            "Whoever has them can impersonate that destination. Routers that have them online at once each need their own --slot."
        })
final class KeysCommand {
    static final String PASSPHRASE = "HOLLOWMERE_KEYS_PASSPHRASE";
    private static final Path PIPE = Path.of("-");
    private static final int LONGEST_KEY_FILE = 128 << 10;

    @Command(name = "list", description = "Show this router's named destinations and their addresses.")
    void list(@Mixin DataOption data, @Mixin Output output) throws Problem {
        var damaged = new ArrayList<Problem>();
        for (String name : data.directory().destinationNames()) {
            try {
                show(name, data.directory(), output);
            } catch (Problem e) {
                damaged.add(e);
            }
        }
        if (!damaged.isEmpty())
            throw new Problem(
                    damaged.stream().map(Problem::what).collect(Collectors.joining(" ")),
                    damaged.getFirst().hint());
    }

    @Command(
            name = "export",
            description = {
                "Write a destination's keys and readers to a new file.",
                "They are encrypted with the passphrase that you give when asked, or in " + PASSPHRASE + "."
            })
    void export(
            @Mixin DataOption data,
            @Parameters(paramLabel = "NAME", description = "The destination.") String name,
            @Parameters(paramLabel = "FILE", description = "Or -, to pipe them into gpg or age.") Path file,
            // Saves a passphrase where another program protects the keys. Off because whoever finds the file can pose
            // as
            // the destination. Turn it on for a pipe into gpg, age or ssh. See
            // journal/bugs/export-writes-a-bare-key.md.
            @Option(names = "--plain", description = "Do not encrypt them, as for a pipe into gpg, age or ssh.")
                    boolean plain)
            throws Problem {
        byte[] keys = data.directory().exportKeys(name);
        if (!plain) keys = SealedKeys.seal(keys, newPassphrase(file));
        try {
            if (file.equals(PIPE)) System.out.writeBytes(keys);
            else PrivateFiles.createAnywhere(file, keys);
            if (System.out.checkError()) throw new IOException("the pipe is broken");
        } catch (IOException e) {
            throw Problem.cannot("write " + file, e, "Name a file that does not exist yet, on a disk that has room.");
        }
    }

    @Command(
            name = "import",
            description =
                    "Import exported keys. Sound keys are never replaced. Readers are merged, and revocations win.")
    void importKeys(
            @Mixin DataOption data,
            @Mixin Output output,
            @Parameters(paramLabel = "NAME", description = "What to call the destination here.") String name,
            @Parameters(paramLabel = "FILE", description = "Or -, for standard input.") Path file)
            throws Problem {
        try (InputStream in = file.equals(PIPE) ? System.in : Files.newInputStream(file)) {
            data.directory().importKeys(name, unsealed(in.readNBytes(LONGEST_KEY_FILE)));
        } catch (IOException e) {
            throw Problem.cannot("read " + file, e, "Name a file that `hollowmere keys export` wrote.");
        }
        Optional<ReaderList> list = data.directory().readers(name).read();
        if (list.isPresent()) tellRouter(name, data.directory());
        show(name, data.directory(), output);
        list.map(ReaderList::names)
                .ifPresent(names -> output.progress(
                        "Its readers are now: " + (names.isEmpty() ? "none" : String.join(", ", names)) + "."));
    }

    @Command(
            name = "delete",
            description = {
                "Delete a destination's keys. Without an exported copy, its address is lost permanently.",
                "An application that has it open keeps it online until it stops.",
                "A mailbox's can be deleted only if they are damaged or lost. With one copy, it keeps its mail and gets a new address.",
                "Mail at hosts can be read only with those keys."
            })
    void delete(
            @Mixin DataOption data,
            @Mixin Output output,
            @Parameters(paramLabel = "NAME", description = "The destination.") String name,
            // Lets the deletion happen. Off because deleted keys cannot be recovered. Turn it on once they are
            // exported, or the address is no longer wanted.
            @Option(names = "--yes", description = "Confirm that this cannot be undone.") boolean confirmed,
            // Frees a hosted mailbox's name. Off because its unread mail is lost. Turn it on if its keys cannot be
            // restored.
            // See journal/bugs/keys-delete-loses-hosted-mail.md.
            @Option(names = "--lose-mail", description = "Give up the unread mail that its hosts have.")
                    boolean losesMail)
            throws Problem {
        if (!confirmed) throw new Problem("Deleted keys cannot be recovered.", "If you are sure, add --yes.");
        boolean erased = data.directory().deleteKeys(name, losesMail);
        output.show(
                Json.object("ok", true, "name", name, "erased", erased),
                erased
                        ? "Deleted the keys of " + name + "."
                        : "Removed the keys of " + name + " from this router. Their file was a hard or symbolic link,"
                                + " so they still exist under its other name.");
    }

    @Command(
            name = "invite",
            description = {
                "Print a reader's invitation, which is a secret.",
                "From the first on, only invited readers can find or reach the destination."
            })
    void invite(
            @Mixin DataOption data,
            @Mixin Output output,
            @Parameters(paramLabel = "NAME", description = "The destination.") String name,
            @Parameters(paramLabel = "READER", description = "Your own name for the reader.") String reader,
            // Brings back a site whose list is lost. Off because all earlier invitations then stop working, and their
            // revocations are forgotten. Turn it on if there is no backup. See journal/decisions/invited-readers.md.
            @Option(names = "--new-list", description = "If the list of readers is lost, begin a new one.")
                    boolean newList)
            throws Problem {
        SiteInvitation invitation = data.directory().readers(name).invite(reader, newList, new SodiumCrypto());
        tellRouter(name, data.directory());
        output.show(
                Json.object(
                        "ok",
                        true,
                        "invitation",
                        invitation.revealText(),
                        "address",
                        invitation.site().revealText()),
                invitation.revealText());
        output.progress(
                "Only invited readers can reach " + name + ". Give this to " + reader + ", and to nobody else.");
    }

    @Command(name = "revoke", description = "End a reader's invitation and connections, on this router.")
    void revoke(
            @Mixin DataOption data,
            @Mixin Output output,
            @Parameters(paramLabel = "NAME", description = "The destination.") String name,
            @Parameters(paramLabel = "READER", description = "The name under which the reader was invited.")
                    String reader)
            throws Problem {
        var _ = data.directory().savedKeys(name);
        try {
            data.directory().readers(name).revoke(reader);
        } catch (Problem e) {
            tellRouter(name, data.directory()); // If the list is damaged, the router then lets nobody in.
            throw e;
        }
        tellRouter(name, data.directory());
        output.show(
                Json.object("ok", true, "name", name, "reader", reader),
                "Revoked " + reader + ". If other routers serve " + name + ", do the same on each.");
    }

    @Command(
            name = "readers",
            description = "Show a destination's invited readers, and their addresses in the PROXY protocol.")
    void readers(
            @Mixin DataOption data,
            @Mixin Output output,
            @Parameters(paramLabel = "NAME", description = "The destination.") String name)
            throws Problem {
        var header = new ProxyHeader(new SodiumCrypto(), data.directory().savedKeys(name));
        tellRouter(name, data.directory());
        Optional<ReaderList> list = data.directory().readers(name).read();
        List<String> readers = list.orElse(ReaderList.EMPTY).names();
        for (String reader : readers) {
            String pseudonym = header.pseudonymOf(reader);
            output.show(Json.object("ok", true, "reader", reader, "pseudonym", pseudonym), pseudonym + "  " + reader);
        }
        if (readers.isEmpty())
            output.progress((list.isEmpty() ? "Anyone with its address" : "Nobody") + " can reach " + name + ".");
    }

    static String newPassphrase(Path file) throws Problem {
        // The program at a pipe's other end may be asking for a passphrase of its own.
        boolean mayAsk = !file.equals(PIPE) || System.getenv(PASSPHRASE) != null;
        Optional<String> passphrase =
                mayAsk ? Prompts.secret(PASSPHRASE, "A passphrase for the file:") : Optional.empty();
        if (passphrase.isEmpty()) {
            throw new Problem(
                    "Nothing was written: with no passphrase, whoever finds these keys can pose as you.",
                    "Give one in a terminal or in " + PASSPHRASE + ". If gpg, age or ssh protects them, add --plain.");
        }
        if (!passphrase.equals(Prompts.secret(PASSPHRASE, "The same again:")))
            throw new Problem("The two passphrases differ. Nothing was written.", "Try again.");
        return passphrase.get();
    }

    static byte[] unsealed(byte[] file) throws Problem {
        if (!FileFormat.SEALED_KEYS.isHeadingOf(file)) return file;
        return SealedKeys.open(
                file,
                Prompts.secret(PASSPHRASE, "The file's passphrase:")
                        .orElseThrow(() -> new Problem(
                                "Those keys are encrypted.",
                                "Give their passphrase in a terminal, or in " + PASSPHRASE + ".")));
    }

    /** A router that is running reads the list again. One that starts later reads it anyway. */
    private static void tellRouter(String name, DataDirectory directory) throws Problem {
        try (Client router = Client.connect(directory.root())) {
            Client.await(router.request("readers", "name", name));
        } catch (Refusal e) {
            throw new Problem("The router cannot use the list of readers.", e.hint());
        } catch (IOException e) {
            if (!directory.isInUse()) return;
            throw Problem.cannot(
                    "give the running router the list of readers",
                    e,
                    "Run `hollowmere keys readers " + name + "` to try again.");
        }
    }

    private static void show(String name, DataDirectory directory, Output output) throws Problem {
        String address = directory.savedKeys(name).address(new SodiumCrypto()).revealText();
        output.show(Json.object("ok", true, "name", name, "address", address), address + "  " + name);
    }
}
