package org.hollowmere.store.protocol;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.record.Tag;
import org.hollowmere.store.wire.Encoding;

/**
 * A host's health, for its operator.
 *
 * @param accounts the bytes of the largest
 */
public record HostStatus(
        Standing.State state,
        long unbrokenSince,
        long records,
        long bytes,
        long quota,
        long freeDisk,
        int percentFull,
        Map<Tag, Long> accounts,
        List<Warning> warnings) {
    public static final int NEARLY_FULL_PERCENT = 75;

    private static final int MAX_ACCOUNTS = 4096;
    private static final Set<Warning> STOP_THE_WORK =
            Set.of(Warning.ALONE, Warning.FAILING, Warning.TWIN, Warning.FULL, Warning.STALLED);

    public enum Warning {
        CHECKING("It is checking its disk, and will then catch up with the other hosts."),
        CATCHING_UP("It is catching up, which needs every other host. Start or replace any that is down."),
        CLOSED(
                "Too many hosts have empty disks. Found the group if it is new. If not, bring a disk back, or accept the loss."),
        SILENT_PEER(
                "Another host does not answer. If this machine reboots meanwhile, nothing can be confirmed. Start or replace that host."),
        VACANT_SEAT("The group has only two hosts, and stops when either does. Add a third."),
        COPYING_FILES("It is still copying files. Retire no host's disk until it has them."),
        TWIN("Another machine runs with this host's key. Stop one of them, once it has no mail left to hand over."),
        REPLACED("It has been replaced. Leave it running until the other hosts have all that it holds."),
        DRAINED(
                "It has been replaced, and the other hosts have all that they need of it. Switch it off, and erase its disk."),
        DAMAGE("Its disk has damaged stored mail, which it copies again from the other hosts. Check the disk."),
        FAILING("It cannot use its disk. The log says why."),
        NOT_ERASED("Copies of deleted records may still be on its disk. The log says why."),
        NEARLY_FULL("It is nearly full. Free some disk space, or raise its quota."),
        NO_ROOM_TO_COPY("It has no room for what the other hosts hold. Free some disk space, or raise its quota."),
        CLOCKS_DIFFER(
                "This machine's date differs from the network's. Nothing expires until both say so. Set the clock."),
        NOT_COPIED(
                "It has been replaced, and the other hosts may not copy from it. Keep its disk until you know that they lack no mail."),
        ALONE(
                "No other host serves, so the group is closed and refuses all mail. Start or replace the other hosts. If they do serve, this machine is cut off: check its network."),
        FULL("It is full, and refuses mail. Free some disk space, raise its quota, or have its mail read."),
        STALLED("Its disk has not answered for ten seconds, so it confirms nothing. Check the disk."),
        HANDING_OVER(
                "It may hold mail that the other hosts lack, and hands that over once they serve. Leave it running until this warning has gone."),
        ARBITER(
                "Until it has room to catch up, it answers only together with the host that has all the mail. Mail can be read, which makes room.");

        private final String text;

        Warning(String text) {
            this.text = text;
        }

        /** What is wrong with a host, and what to do. */
        public String text() {
            return text;
        }
    }

    /** Whether it should confirm mail, and cannot. A host that has been replaced has no such duty. */
    public boolean isInTrouble() {
        return (state != Standing.State.SERVING && state != Standing.State.OUSTED)
                || !Collections.disjoint(warnings, STOP_THE_WORK);
    }

    public static Map<Tag, Long> largest(Map<Tag, Long> accounts) {
        return toMap(accounts.entrySet().stream()
                .sorted(Map.Entry.<Tag, Long>comparingByValue().reversed().thenComparing(Map.Entry.comparingByKey()))
                .limit(MAX_ACCOUNTS)
                .toList());
    }

    static HostStatus read(WireReader in) throws Malformed {
        return new HostStatus(
                in.oneOf(Standing.State.values()),
                in.i64(),
                in.i64(),
                in.i64(),
                in.i64(),
                in.i64(),
                in.u8(),
                toMap(Encoding.list(in, MAX_ACCOUNTS, _ -> Map.entry(Tag.read(in), in.i64()))),
                Encoding.list(in, Warning.values().length, _ -> in.oneOf(Warning.values())));
    }

    void write(WireWriter out) {
        out.u8(state.ordinal())
                .i64(unbrokenSince)
                .i64(records)
                .i64(bytes)
                .i64(quota)
                .i64(freeDisk)
                .u8(percentFull);
        Encoding.writeList(
                out,
                accounts.entrySet(),
                (each, _) -> out.bytes(each.getKey().reveal()).i64(each.getValue()));
        Encoding.writeList(out, warnings, (warning, _) -> out.u8(warning.ordinal()));
    }

    private static Map<Tag, Long> toMap(List<Map.Entry<Tag, Long>> accounts) {
        var map = new LinkedHashMap<Tag, Long>();
        accounts.forEach(each -> map.put(each.getKey(), each.getValue()));
        return map;
    }
}
