package org.hollowmere.mail.facts;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.hollowmere.mail.facts.Rows.Row;

/** The plainest rows, by which others are judged. */
public final class RowsInMemory implements Rows {
    private final NavigableMap<long[], Long> rows = new TreeMap<>(Arrays::compare);

    @Override
    public boolean add(long[] fields, long stamp) {
        return rows.putIfAbsent(fields, stamp) == null;
    }

    @Override
    public void remove(long[] fields) {
        rows.remove(fields);
    }

    @Override
    public List<Row> between(long[] from, long[] to, int limit) {
        var found = new ArrayList<Row>();
        for (var row : rows.subMap(from, to).entrySet()) {
            if (found.size() == limit) break;
            found.add(new Row(row.getKey(), row.getValue()));
        }
        return found;
    }

    public int size() {
        return rows.size();
    }
}
