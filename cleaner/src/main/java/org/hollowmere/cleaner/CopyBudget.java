package org.hollowmere.cleaner;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.hollowmere.attachment.FileChanged;
import org.hollowmere.attachment.Treatment;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of many files' cleaned copies. Of those beyond the budget only the hashes are kept, and each is made again
 * when it is read, in place of the last. That relies on cleaning giving the same bytes every time, which is checked.
 */
public final class CopyBudget {
    /** Screens the same original again. */
    @FunctionalInterface
    public interface Again {
        Screening screen() throws IOException;
    }

    private long bytesLeft;

    /** The one file beyond the budget whose copies are in memory. */
    private @Nullable Again current;

    private List<CleanedCopy> currentCopies = List.of();

    public CopyBudget(long bytes) {
        bytesLeft = bytes;
    }

    /** Returns what to use in its place. */
    public synchronized Screening keep(Screening screening, Again again) throws IOException {
        long bytes = screening.copies().stream().mapToLong(CleanedCopy::length).sum();
        if (bytes <= bytesLeft) {
            bytesLeft -= bytes;
            return screening;
        }
        var remade = new ArrayList<CleanedCopy>();
        for (CleanedCopy copy : screening.copies())
            remade.add(new Remade(copy, remade.size(), screening.version(), again));
        hold(again, screening.copies());
        return new Screening(screening.report(), screening.version(), List.copyOf(remade));
    }

    /** Frees the copies that can be made again. Call it before another file is screened. */
    public synchronized void makeRoom() {
        hold(null, List.of());
    }

    private void hold(@Nullable Again file, List<CleanedCopy> copies) {
        currentCopies.forEach(CleanedCopy::close);
        current = file;
        currentCopies = copies;
    }

    private final class Remade implements CleanedCopy {
        private final String ending;
        private final long length;
        private final byte[] sha256;
        private final int index;
        private final FileVersion version;
        private final Again again;
        private volatile Treatment treatment;

        Remade(CleanedCopy first, int index, FileVersion version, Again again) throws IOException {
            ending = first.ending();
            length = first.length();
            sha256 = first.sha256();
            treatment = first.treatment();
            this.index = index;
            this.version = version;
            this.again = again;
        }

        @Override
        public byte[] read(long offset, int count) throws IOException {
            synchronized (CopyBudget.this) {
                if (!again.equals(current)) remake();
                return currentCopies.get(index).read(offset, count);
            }
        }

        private void remake() throws IOException {
            makeRoom();
            Screening screening = again.screen();
            List<CleanedCopy> copies = screening.copies();
            if (index >= copies.size() || !Arrays.equals(copies.get(index).sha256(), sha256)) {
                screening.close();
                throw screening.version().isSameAs(version)
                        ? new IOException("cleaning it again has failed")
                        : new FileChanged();
            }
            hold(again, copies);
        }

        @Override
        public byte[] sha256() {
            return sha256.clone();
        }

        @Override
        public long length() {
            return length;
        }

        @Override
        public String ending() {
            return ending;
        }

        @Override
        public Treatment treatment() {
            return treatment;
        }

        @Override
        public void onNameFound() {
            treatment = Treatment.PARTLY_CLEANED;
        }

        @Override
        public void close() {
            synchronized (CopyBudget.this) {
                if (again.equals(current)) makeRoom();
            }
        }
    }
}
