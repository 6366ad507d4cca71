package org.hollowmere.daemon.cli;

import org.hollowmere.newsroom.rpc.Upload;
import org.hollowmere.text.TimeLeft;

/** Shows a transfer on standard error: a line whenever its stage changes, and one for each twentieth. */
final class ProgressLines implements Upload.ProgressListener {
    private static final int STEPS = 20;

    private final Output output;
    private final TimeLeft timeLeft = new TimeLeft();
    private String shown = "";

    ProgressLines(Output output) {
        this.output = output;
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
