package org.hollowmere.cleaner.formats;

import java.awt.geom.Rectangle2D;
import java.util.BitSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** Where a sheet's cells with values lie, by the sizes that it was saved with. Places are in millimetres, and numbers from 0. */
final class Sheet {
    /** A picture that is set against a cell often overlaps it by as much. */
    private static final double EDGE = 1;

    private static final int MAX_COLUMNS = 1 << 14;

    /** The rows or the columns, as runs of equal size. */
    static final class Axis {
        private record Run(int first, double start, double size) {}

        private final NavigableMap<Integer, Run> byNumber = new TreeMap<>();
        private final NavigableMap<Double, Run> byPlace = new TreeMap<>();
        private double usual;

        Axis(double usual) {
            setUsual(usual);
        }

        /** Before any other size. */
        void setUsual(double size) {
            if (size <= 0) return;
            usual = size;
            add(new Run(0, 0, size));
        }

        /** In rising order. */
        void setSize(int first, int count, double size) {
            add(new Run(first, startOf(first), size));
            add(new Run(first + count, startOf(first + count), usual));
        }

        double startOf(int number) {
            Run run = Objects.requireNonNull(byNumber.floorEntry(Math.max(0, number)))
                    .getValue();
            return run.start + (number - run.first) * run.size;
        }

        private int numberAt(double place) {
            Map.Entry<Double, Run> found = byPlace.floorEntry(place);
            if (found == null) return 0;
            Run run = found.getValue();
            return (int) (run.first + (place - run.start) / run.size);
        }

        private void add(Run run) {
            byNumber.put(run.first, run);
            byPlace.put(run.start, run);
        }
    }

    final Axis rows = new Axis(5);
    final Axis columns = new Axis(17);
    private final NavigableMap<Integer, BitSet> values = new TreeMap<>();

    void addValues(int row, int column, int count) {
        values.computeIfAbsent(row, _ -> new BitSet())
                .set(Math.min(column, MAX_COLUMNS), Math.min(column + count, MAX_COLUMNS));
    }

    boolean hasValueUnder(Rectangle2D place) {
        if (Math.min(place.getWidth(), place.getHeight()) <= 2 * EDGE) return false;
        // A sheet that runs from right to left has its places below zero.
        double start = place.getMaxX() <= EDGE ? -place.getMaxX() : place.getMinX();
        int left = columns.numberAt(start + EDGE);
        int right = columns.numberAt(start + place.getWidth() - EDGE);
        return values
                .subMap(rows.numberAt(place.getMinY() + EDGE), true, rows.numberAt(place.getMaxY() - EDGE), true)
                .values()
                .stream()
                .map(cells -> cells.nextSetBit(left))
                .anyMatch(found -> found >= 0 && found <= right);
    }
}
