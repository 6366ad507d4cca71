package org.hollowmere.daemon.cli;

import java.time.Duration;
import org.hollowmere.daemon.share.Progress;
import org.hollowmere.newsroom.rpc.Upload;
import org.hollowmere.text.Text;
import org.hollowmere.text.TimeLeft;

/** Shows a transfer on standard error: a line whenever its stage changes, and one for each twentieth. */
final class ProgressLines implements Upload.ProgressListener {
    private static final int STEPS = 20;
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(10);

    private final Output output;
    private final TimeLeft timeLeft = new TimeLeft();
    private String shown = "";

    ProgressLines(Output output) {
        this.output = output;
    }

    /** {@code verb} is what has been done with the bytes, such as "Sent". */
    static Progress ofShare(Output output, String verb) {
        var timeLeft = new TimeLeft();
        return new Progress() {
            private long step = -1;
            private long shownAtNanos;

            @Override
            public void onBytes(long bytes, long total) {
                long now = System.nanoTime();
                long reached = (long) ((double) bytes / total * STEPS);
                if (reached == step && now - shownAtNanos < LONGEST_PAUSE.toNanos()) return;
                step = reached;
                shownAtNanos = now;
                output.progress(timeLeft.appendTo(
                        verb + " " + Text.size(bytes) + " of " + Text.size(total) + ".", bytes, total, now));
            }

            @Override
            public void onNote(String note) {
                output.progress(note);
            }
        };
    }

    @Override
    public void on(Upload.Stage stage, long bytes, long total) {
        boolean moving = stage == Upload.Stage.SENDING || stage == Upload.Stage.FETCHING;
        if (total == 0 && stage != Upload.Stage.WAITING && stage != Upload.Stage.OFFLINE) return;
        String place = stage + (moving ? " " + bytes * STEPS / total : "");
        String line = stage.describe(bytes, total);
        if (moving) line = timeLeft.appendTo(line, bytes, total, System.nanoTime());
        if (place.equals(shown)) return;
        shown = place;
        output.progress(line);
    }
}
