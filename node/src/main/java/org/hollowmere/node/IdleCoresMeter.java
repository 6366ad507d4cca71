package org.hollowmere.node;

import java.io.FileInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.BitSet;

/**
 * How much of their time the cores are idle on which the calling thread may run, as Linux counts it. Time that a hypervisor
 * withholds is not idle. Asking costs as much as a turn, so it is done only for a while after the thread has had to wait.
 */
final class IdleCoresMeter {
    private static final long NOTABLE_WAIT_PERCENT = 200;
    /** The longest rest has faded by then. */
    private static final int CALLS_AFTER_A_WAIT = 45;

    private static final String ALLOWED = "Cpus_allowed_list:";

    // A core's line has its number, and then ticks: user, nice, system, idle, iowait, irq, softirq and steal.
    private static final int IDLE_COLUMN = 3;
    private static final int IOWAIT_COLUMN = 4;
    private static final int COLUMNS = 8;

    private final Path proc;
    private BitSet cores = new BitSet();
    private int callsLeft;
    private long idleTicks;
    private long allTicks;

    private String text = "";
    private int at;

    IdleCoresMeter(Path proc) {
        this.proc = proc;
    }

    /** The idle share since the last call, or 0 if that is not known. It is given the thread's wait in that time. */
    long takePercent(long waitPercent) {
        if (callsLeft == 0 && waitPercent < NOTABLE_WAIT_PERCENT) return 0;
        boolean hasBaseline = callsLeft > 0;
        callsLeft = waitPercent < NOTABLE_WAIT_PERCENT ? callsLeft - 1 : CALLS_AFTER_A_WAIT;
        BitSet coresBefore = cores;
        long idleBefore = idleTicks;
        long allBefore = allTicks;
        try {
            readAllowedCores();
            readTicks();
        } catch (IOException _) {
            callsLeft = 0;
            return 0;
        }
        if (!hasBaseline || !cores.equals(coresBefore) || allTicks <= allBefore) return 0;
        return Math.clamp(100 * (idleTicks - idleBefore) / (allTicks - allBefore), 0, 100);
    }

    /** They are given as ranges, such as {@code 0-3,8}, and can change at any time. */
    private void readAllowedCores() throws IOException {
        read("thread-self/status");
        cores = new BitSet();
        if (!skipPast(ALLOWED)) return;
        do {
            int first = (int) nextNumber();
            cores.set(first, (isAt('-') ? (int) nextNumber() : first) + 1);
        } while (isAt(','));
    }

    private void readTicks() throws IOException {
        read("stat");
        idleTicks = 0;
        allTicks = 0;
        while (skipPast("\ncpu")) { // The first line is the sum.
            if (!cores.get((int) nextNumber())) continue;
            for (int column = 0; column < COLUMNS; column++) {
                long ticks = nextNumber();
                allTicks += ticks;
                if (column == IDLE_COLUMN || column == IOWAIT_COLUMN || (column == 1 && Boolean.getBoolean("hollowmere.x.nice"))) idleTicks += ticks;
            }
        }
    }

    private void read(String name) throws IOException {
        try (var file = new FileInputStream(proc.resolve(name).toFile())) {
            text = new String(file.readAllBytes(), StandardCharsets.ISO_8859_1);
        }
        at = 0;
    }

    private boolean skipPast(String mark) {
        int found = text.indexOf(mark, at);
        at = found + mark.length();
        return found >= 0;
    }

    private boolean isAt(char expected) {
        return at < text.length() && text.charAt(at) == expected;
    }

    private long nextNumber() {
        while (at < text.length() && !Character.isDigit(text.charAt(at))) at++;
        long number = 0;
        for (; at < text.length() && Character.isDigit(text.charAt(at)); at++)
            number = 10 * number + text.charAt(at) - '0';
        return number;
    }
}
