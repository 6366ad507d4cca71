package org.hollowmere.lab.history;

import java.util.Arrays;
import java.util.List;

/** A part of a history in memory: one table for each kind. */
public final class Events {
    private final List<Table> tables =
            Arrays.stream(Kind.values()).map(Table::new).toList();

    public Table of(Kind kind) {
        return tables.get(kind.ordinal());
    }

    List<Table> tables() {
        return tables;
    }

    void add(Kind kind, long[] row) {
        of(kind).add(row);
    }

    void addAll(Events other) {
        for (Table table : tables) table.addAll(other.of(table.kind()));
    }

    void sort() {
        tables.forEach(Table::sort);
    }
}
