package org.hollowmere.daemon.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import org.junit.jupiter.api.Test;

class EndedLabelsTest {
    private final EndedLabels ended = new EndedLabels(1_000);

    @Test
    void exactlyTheLatestAreRemembered() {
        for (int i = 0; i < 1_500; i++) {
            ended.add("label " + i);
            ended.add("label " + i);
        }
        for (int i = 0; i < 2_000; i++) assertThat(ended.contains("label " + i)).isEqualTo(i >= 500 && i < 1_500);
    }

    @Test
    void aLabelsTextIsNotKept() {
        WeakReference<String> label = retireLongLabel();
        System.gc();
        assertThat(label.get()).isNull();
        assertThat(ended.contains("x".repeat(256))).isTrue();
    }

    private WeakReference<String> retireLongLabel() {
        String label = "x".repeat(256);
        ended.add(label);
        return new WeakReference<>(label);
    }
}
