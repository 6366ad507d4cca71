package org.hollowmere.daemon.drop;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a drop takes things in, within its quota. All that it knows is on the disk, and a request that is repeated
 * changes nothing, so a crash costs only time. An offer reserves no room for its files, or one could take it all.
 */
final class Counter {
    /** Charged for each submission on top of its bytes, which bounds their number and covers the largest manifest. */
    static final long OVERHEAD = 256 << 10;

    private static final Duration KEEP_UNFINISHED = Duration.ofDays(7);
    /** The owner removes submissions behind our back, but a flood of offers must not make us count for each. */
    static final Duration RECOUNT_AFTER = Duration.ofSeconds(1);

    private final Drop drop;
    private final long quota;
    private final InstantSource clock;
    private long used;
    private Instant countedAt = Instant.MIN;

    Counter(Drop drop, long quota, InstantSource clock) {
        this.drop = drop;
        this.quota = quota;
        this.clock = clock;
    }

    /** Null when there is nothing to say but "go on". */
    @Nullable
    Answer take(Request request) throws IOException {
        Submission submission = drop.submission(request.token());
        if (submission.isComplete()) {
            submission.makeDurable();
            return Answer.COMPLETE;
        }
        return switch (request) {
            case Request.Offer offer -> consider(offer.manifest(), submission);
            case Request.Piece piece -> add(piece, submission);
        };
    }

    /** Keeps an ordinary message as a submission of one file. False if there is no room for it. */
    boolean keepNote(byte[] token, byte[] text) throws IOException {
        var manifest = new Manifest(List.of(new Manifest.Entry("message.txt", text.length, Sha256.of(text))));
        Submission submission = drop.submission(token);
        if (!submission.isComplete()) submission.remove();
        Answer answer = take(new Request.Offer(token, manifest));
        if (Answer.goOnFrom(0).equals(answer)) answer = take(new Request.Piece(token, 0, text));
        return Answer.COMPLETE.equals(answer);
    }

    /** Throws away what was abandoned, and counts the rest. */
    void sweep() throws IOException {
        countedAt = clock.instant();
        used = 0;
        for (Submission submission : drop.everything()) {
            boolean abandoned = submission.lastChanged().plus(KEEP_UNFINISHED).isBefore(countedAt);
            if (abandoned && !submission.isComplete()) submission.remove();
            else used += OVERHEAD + submission.received();
        }
    }

    private Answer consider(Manifest manifest, Submission submission) throws IOException {
        if (!submission.isBegun()) {
            if (!hasRoomFor(OVERHEAD + manifest.size())) return Answer.FULL;
            submission.begin(manifest);
            used += OVERHEAD;
        }
        long missing = submission.manifest().size() - submission.received();
        if (missing <= 0) return finish(submission);
        return hasRoomFor(missing) ? Answer.goOnFrom(submission.received()) : Answer.FULL;
    }

    private @Nullable Answer add(Request.Piece piece, Submission submission) throws IOException {
        if (!submission.isBegun()) return Answer.goOnFrom(0);
        long have = submission.received();
        if (piece.offset() < 0 || piece.offset() > have) return Answer.goOnFrom(have);
        long size = submission.manifest().size();
        long fresh = Math.min(piece.offset() + piece.data().length, size) - have;
        if (fresh > 0) {
            if (!hasRoomFor(fresh)) return Answer.FULL;
            used += fresh;
            submission.append(ByteBuffer.wrap(piece.data(), (int) (have - piece.offset()), (int) fresh));
        }
        return submission.received() >= size ? finish(submission) : null;
    }

    private static Answer finish(Submission submission) throws IOException {
        if (submission.finish()) return Answer.COMPLETE;
        submission.remove();
        return Answer.GARBLED;
    }

    private boolean hasRoomFor(long bytes) throws IOException {
        boolean doubtful = countedAt.equals(Instant.MIN) || used + bytes > quota;
        if (doubtful && Duration.between(countedAt, clock.instant()).abs().compareTo(RECOUNT_AFTER) >= 0) sweep();
        return used + bytes <= quota;
    }
}
