package org.hollowmere.lab.scenario;

import static org.hollowmere.lab.scenario.ScenarioReader.MAX_DELAY_MILLIS;
import static org.hollowmere.lab.scenario.ScenarioReader.MAX_KBIT;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.Set;
import org.hollowmere.core.router.RouterConfig;
import org.hollowmere.lab.scenario.Line.Nat;
import org.hollowmere.lab.scenario.Line.Quality;
import org.hollowmere.lab.scenario.Line.Role;

/** Reads one entry of a scenario's {@code lines}. */
final class LineReader {
    /** What every IPv4 host must be able to receive. */
    private static final int MIN_MTU = 576;

    private static final Set<String> BASIC_KEYS =
            Set.of("name", "share", "up_kbit", "nat", "role", "published", "destinations", "sends", "sleep_s");

    private LineReader() {}

    static Line read(Fields in) throws BadScenario {
        Nat nat = nat(in);
        if (in.has("roam_every_s") && nat == Nat.NONE) throw in.error("roam_every_s", "goes only with nat");
        Role role = in.has("role") ? in.choice("role", Role.values()) : Role.RELAY;
        boolean sleeps = role == Role.SLEEPER;
        boolean published = in.has("published") ? in.flag("published") : role != Role.SOURCE && !sleeps;
        if (published && role == Role.SOURCE) throw in.error("published", "must be false: a source publishes nothing");
        if (published && sleeps) throw in.error("published", "must be false: a sleeper publishes nothing");
        if (in.has("sleep_s") && !sleeps) throw in.error("sleep_s", "goes only with the role sleeper");
        double sleepSeconds = in.number("sleep_s", 1, 86_400, RouterConfig.DEFAULT_SLEEP_MILLIS / 1000.0);
        return new Line(
                in.text("name"),
                in.share("share"),
                in.whole("up_kbit", 1, MAX_KBIT),
                in.has("down_kbit") ? in.whole("down_kbit", 1, MAX_KBIT) : Line.UNCAPPED,
                quality(in),
                !in.has("told") || in.flag("told"),
                nat,
                meanInterval(in, "roam_every_s"),
                in.number("cpu", 0.001, 1000, 1),
                in.number("packet_us", 0, 100_000, 0),
                in.has("cores") ? in.whole("cores", 1, 64) : 1,
                in.has("churn") ? OptionalDouble.of(in.number("churn", 0, 1000)) : OptionalDouble.empty(),
                in.number("per_subnet", 1, 10_000, 1),
                in.has("first_subnet") ? OptionalInt.of(in.whole("first_subnet", 0, 50_000)) : OptionalInt.empty(),
                role,
                published,
                in.has("destinations") || sleeps
                        ? OptionalDouble.of(in.number("destinations", 0, 1000, 1))
                        : OptionalDouble.empty(),
                in.number("sends", 0, 1000, 1),
                sleeps ? Math.round(1000 * sleepSeconds) : RouterConfig.NO_SLEEP);
    }

    static boolean hasFurtherKeys(JsonNode line) {
        return line.propertyStream().anyMatch(key -> !BASIC_KEYS.contains(key.getKey()));
    }

    private static Nat nat(Fields in) throws BadScenario {
        if (in.node("nat").isBoolean()) return in.flag("nat") ? Nat.PORT_RESTRICTED : Nat.NONE;
        if (in.node("nat").asText().equals("symmetric")) return Nat.SYMMETRIC;
        throw in.error("nat", "must be true, false or \"symmetric\"");
    }

    private static Quality quality(Fields in) throws BadScenario {
        if (in.has("stall_ms") != in.has("stall_every_s")) throw in.error("stall_ms", "and stall_every_s go together");
        Quality usual = Quality.DEFAULT;
        double burst = in.number("loss_burst", 1, 10_000, usual.lossBurst());
        return new Quality(
                in.number("buffer_ms", 1, MAX_DELAY_MILLIS, usual.bufferMillis()),
                in.number("delay_ms", 0, MAX_DELAY_MILLIS, usual.delayMillis()),
                in.number("jitter_ms", 0, MAX_DELAY_MILLIS, usual.jitterMillis()),
                // At least one packet gets through between two runs of losses.
                in.number("loss", 0, burst / (burst + 1), usual.loss()),
                burst,
                in.number("stall_ms", 0, MAX_DELAY_MILLIS, usual.stallMillis()),
                meanInterval(in, "stall_every_s"),
                in.has("mtu") ? in.whole("mtu", MIN_MTU, usual.mtu()) : usual.mtu());
    }

    private static double meanInterval(Fields in, String key) throws BadScenario {
        return 1000 * in.number(key, 0.1, 1e8, Double.POSITIVE_INFINITY);
    }
}
