package org.hollowmere.newsroom.journalist;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.newsroom.format.Invitation;
import org.hollowmere.newsroom.format.Journalist;
import org.hollowmere.newsroom.format.JournalistId;
import org.hollowmere.newsroom.rpc.BootstrapOptions;
import org.hollowmere.node.bridge.Bridges;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.text.Problem;

/** Who a journalist is, at which newsroom, and how their router finds the network. */
public record Profile(Seed key, String name, Invitation invitation, BootstrapOptions joining) {
    static Profile read(WireReader in) throws Malformed {
        return new Profile(
                new Seed(in.bytes(Seed.SIZE)), Encoding.text(in), Invitation.parse(Encoding.text(in)), readJoining(in));
    }

    /** Contact cards and the lines of a bridge file share one list, and are told apart by how they start. */
    private static BootstrapOptions readJoining(WireReader in) throws Malformed {
        Map<Boolean, List<String>> lines = Encoding.list(in, Character.MAX_VALUE, _ -> Encoding.text(in)).stream()
                .collect(Collectors.partitioningBy(Bridges::isLine));
        var joining = new BootstrapOptions(lines.getOrDefault(false, List.of()), in.flag(), Encoding.number(in));
        String bridges = String.join("\n", lines.getOrDefault(true, List.of()));
        try {
            return bridges.isEmpty() ? joining : joining.through(Bridges.parse(bridges, "the desk"));
        } catch (Problem _) {
            throw new Malformed("a bridge that cannot be used");
        }
    }

    void write(WireWriter out) {
        Encoding.writeText(out.bytes(key.reveal()), name);
        Encoding.writeText(out, invitation.link());
        List<String> lines = Stream.concat(joining.cards().stream(), joining.bridges().revealLines().stream())
                .toList();
        Encoding.writeList(out, lines, (line, _) -> Encoding.writeText(out, line));
        out.flag(joining.testnet()).u32(joining.upKbit());
    }

    public Journalist journalist() {
        return new Journalist(JournalistId.of(key), name);
    }
}
