package org.hollowmere.daemon.cli;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Optional;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.garlic.SiteInvitation;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.text.Problem;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Takes a private site's invitation from a file, since every user of a machine can read its command lines. */
final class InvitationOption {
    @Option(
            names = "--invitation",
            paramLabel = "FILE",
            description = "Your invitation, if the address is only for invited readers.")
    private @Nullable Path file;

    Optional<SiteInvitation> read() throws Problem {
        if (file == null) return Optional.empty();
        try (InputStream in = Files.newInputStream(file)) {
            var text = new String(in.readNBytes(SiteInvitation.MAX_TEXT + 1), StandardCharsets.ISO_8859_1);
            return Optional.of(SiteInvitation.parseAuthentic(text, new SodiumCrypto()));
        } catch (IOException e) {
            throw Problem.cannot("read the invitation's file", e, "Save the invitation in a file, and name that.");
        } catch (Malformed e) {
            throw new Problem(
                    file + " is not an invitation to a site: " + e.getMessage() + ".", "Copy all of it again.");
        }
    }

    /** What to give the router for that address. */
    String inPlaceOf(String address) throws Problem {
        Optional<SiteInvitation> invitation = read();
        if (invitation.isPresent()) requireFor(invitation.get(), address);
        return invitation.map(SiteInvitation::revealText).orElse(address);
    }

    static void requireFor(SiteInvitation invitation, String addressOrLink) throws Problem {
        String site = invitation.site().revealText();
        if (!addressOrLink.toLowerCase(Locale.ROOT).contains(site)) {
            throw new Problem("That invitation is for another address.", "It is for " + site + ".");
        }
    }
}
