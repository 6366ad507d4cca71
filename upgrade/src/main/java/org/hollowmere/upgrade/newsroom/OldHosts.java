package org.hollowmere.upgrade.newsroom;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.format.WeeklyPrekey;
import org.hollowmere.newsroom.upgrade.Converter.Handover;
import org.hollowmere.node.store.PrivateFiles;
import org.hollowmere.store.group.View;
import org.hollowmere.store.rpc.RpcTransport;
import org.hollowmere.text.Problem;

/**
 * What the hosts held before they were upgraded, for the first {@code publish} after {@code migrate}. A copy of the folder
 * may be out of date, and rosters of version 2 do not show that, so only the very roster that the hosts had is migrated.
 */
final class OldHosts {
    private OldHosts() {}

    static Handover collect(RpcTransport network, View seats, long origin, Path saveAs)
            throws Problem, InterruptedIOException {
        Map<Address, OldDirectory.Answer> answers = OldDirectory.ask(
                network,
                NewsroomId.of(seats.group()),
                Stream.concat(seats.hosts().stream(), seats.formers().stream()).toList());
        List<OldDirectory> stored =
                answers.values().stream().flatMap(it -> it.stored().stream()).toList();
        List<WeeklyPrekey> prekeys =
                stored.stream().flatMap(it -> it.prekeys().stream()).toList();
        if (answers.values().stream().filter(OldDirectory.Answer::hasRoster).count() > 1)
            return new Handover(prekeys, false, true);

        OldDirectory newest = stored.stream()
                .max(Comparator.<OldDirectory>comparingInt(
                                it -> it.roster().terms().number())
                        .thenComparingInt(it -> it.roster().forks().size())
                        .thenComparingLong(it -> it.roster().mark()))
                .orElse(null);
        if (newest != null && newest.roster().origin() != origin) throw differs(newest, saveAs);
        long silent = seats.hosts().stream()
                .filter(host -> !answers.containsKey(host))
                .count();
        if (silent > 0) {
            throw new Problem(
                    silent + " of the " + seats.hosts().size()
                            + " hosts did not answer, or are still importing their mail, so nothing was published.",
                    "Upgrade and start every host. If one is gone for good, run `hollowmere newsroom replace-host`, and start the new one.");
        }
        if (newest == null) return new Handover(prekeys, false, false);
        long lacking = newest.roster().hosts().stream()
                .filter(host -> !answers.containsKey(host)
                        || requireNonNull(answers.get(host)).stored().isEmpty())
                .count();
        return new Handover(prekeys, lacking <= 1, false);
    }

    private static Problem differs(OldDirectory theirs, Path saveAs) {
        try {
            PrivateFiles.replace(saveAs, theirs.rosterBytes());
        } catch (IOException e) {
            return Problem.cannot(
                    "save the hosts' roster, which is not the one that was migrated, as " + saveAs,
                    e,
                    "Publish from a folder that can be written to.");
        }
        return new Problem(
                "The hosts have roster " + theirs.roster().terms().number()
                        + ", which is not the one that was migrated, so nothing was published.",
                "Another copy of the folder signed it, or this one has changes that were never published. Run `hollowmere newsroom migrate "
                        + saveAs + "`, check the list, and publish again.");
    }
}
