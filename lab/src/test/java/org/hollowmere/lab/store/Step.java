package org.hollowmere.lab.store;

/**
 * One line of a story. Machines, clients and records are numbered from 0, and a number is taken modulo how many there are, so
 * that a story still runs when lines are left out of it. What a client starts goes on while the next steps are taken.
 */
sealed interface Step {
    enum Disk {
        INTACT,
        /** What was not synced is lost. */
        POWER_CUT,
        /** Its last {@link Snapshot}. */
        OLD,
        EMPTY,
        FLIPPED_BIT
    }

    record Write(int client, int records) implements Step {}

    record Delete(int client, int record) implements Step {}

    record RaiseFloor(int client) implements Step {}

    /** To one machine's host, from which the others must copy them. */
    record WriteChunks(int client, int machine) implements Step {}

    /** With a cursor that the client keeps, or by a scan. */
    record Read(int client, boolean scan) implements Step {}

    /** The machine stops, and finds such a disk when it next starts. */
    record Stop(int machine, Disk disk) implements Step {}

    /** Wherever it stands, the story's machines keep a memory from one process to the next, unless they lose power. */
    record HaveBootMemory() implements Step {}

    /** For the whole story, as at a newsroom's hosts. */
    record ForbidArbiters() implements Step {}

    /** Until the faults end, its host has no room for records with even numbers, but takes the others. */
    record Cramp(int machine) implements Step {}

    record Start(int machine) implements Step {}

    /** The machine loses power between two disk operations. */
    record Crash(int machine, int afterWrites) implements Step {}

    record Snapshot(int machine) implements Step {}

    record Pause(int machine, boolean paused) implements Step {}

    record FillDisk(int machine, boolean full) implements Step {}

    /** From now on, the hosts in that mask cannot hear from it, nor it from them. */
    record CutHost(int machine, int mask) implements Step {}

    record CutClient(int client, int mask) implements Step {}

    /** A {@code spare} folder knows only the first seatings. */
    record Replace(int seat, boolean drain, boolean spare) implements Step {}

    /** Another machine starts with its key, and an empty disk or its last snapshot. */
    record Twin(int machine, boolean fromSnapshot) implements Step {}

    record WrongClock(int machine, boolean network, int hoursAhead) implements Step {}

    record Wait(int millis) implements Step {}

    /** Every cut, pause and full disk ends, and every stopped holder of a seat starts. */
    record Heal() implements Step {}

    /** The same, and the operator switches off each ousted twin as soon as its status allows. */
    record RetireTwins() implements Step {}
}
