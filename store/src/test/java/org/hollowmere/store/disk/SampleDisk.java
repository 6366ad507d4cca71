package org.hollowmere.store.disk;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Id;
import org.hollowmere.store.SampleRecords;
import org.hollowmere.store.group.GroupId;
import org.hollowmere.store.platform.Today;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.Holding;
import org.hollowmere.store.sql.Database;

/** One folder as a host uses it: whatever meets damage is done again once the disk has been mended. */
final class SampleDisk implements AutoCloseable {
    static final GroupId GROUP = new GroupId(new byte[Id.SIZE]);
    static final Address HOST = new Address(new byte[Id.SIZE]);
    static final int DAY = 20_000;

    @FunctionalInterface
    interface Use<T> {
        T run() throws IOException;
    }

    final Shelf shelf;
    final Writer writer;
    final Bulk bulk;
    final Reads reads;
    final Upkeep upkeep;
    final AtomicInteger reports = new AtomicInteger();

    /** It is not open yet. */
    SampleDisk(Path folder, GroupId group, Policy policy) throws IOException {
        shelf = new Shelf(folder, group, HOST, policy, Long.MAX_VALUE, reports::incrementAndGet);
        writer = new Writer(shelf, () -> {});
        bulk = new Bulk(shelf, () -> {});
        reads = new Reads(shelf);
        upkeep = new Upkeep(shelf, bulk);
    }

    static SampleDisk open(Path folder) throws IOException {
        var disk = new SampleDisk(folder, GROUP, new SampleRecords());
        disk.shelf.open(true);
        return disk;
    }

    <T> T mending(Use<T> use) throws IOException {
        try {
            shelf.open(true);
            return use.run();
        } catch (Database.Damaged _) {
            shelf.open(true);
            return use.run();
        }
    }

    /** Says whether all were taken. */
    boolean add(Entry... entries) throws IOException {
        List<Writer.Offer> offers = Stream.of(entries)
                .map(entry -> new Writer.Offer(entry, Policy.Admission.GRANTED))
                .toList();
        return mending(() -> writer.store(offers)).stream()
                .allMatch(it -> it.refusal().isEmpty());
    }

    Holding addChunk(long number, int index) throws IOException {
        return bulk.put(
                SampleRecords.id(number),
                index,
                SampleRecords.chunk(number, index),
                Policy.Admission.GRANTED,
                DAY + Bulk.ABANDONED_AFTER_DAYS);
    }

    boolean has(Entry entry) throws IOException {
        return Arrays.equals(
                mending(() -> reads.get(List.of(entry.id()))).each().getFirst(), entry.bytes());
    }

    void expire(int day) throws IOException {
        var _ = mending(() -> {
            upkeep.expire(new Today(day, day));
            return true;
        });
    }

    void readBack() throws IOException {
        var _ = mending(() -> {
            upkeep.checkRecords();
            return true;
        });
    }

    /** It changes nothing, but SQLite then reads the file again. */
    void dropCache() throws IOException {
        var _ = shelf.use(table -> {
            table.transaction(() -> {});
            return true;
        });
    }

    @Override
    public void close() throws IOException {
        shelf.close();
    }
}
