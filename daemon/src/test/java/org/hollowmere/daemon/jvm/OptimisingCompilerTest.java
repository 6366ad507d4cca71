package org.hollowmere.daemon.jvm;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.slf4j.LoggerFactory;

/** Reads what a second JVM compiles, with the shipped options. That JVM waits for each compilation, so no timing matters. */
class OptimisingCompilerTest {
    private static final Pattern EVENT = Pattern.compile("(released)|(?m) ([14]) +\\S+Subject::hot \\(\\d+ bytes\\)$");

    static final class Subject {
        private Subject() {}

        public static void main(String[] arguments) {
            OptimisingCompiler.holdBack();
            for (int i = 0; i < 100_000; i++) hot(i);
            NativeFunction clock = NativeFunction.inLibc("clock");
            for (int i = Integer.getInteger("looks", 0); i > 0; i--) clock.call(0, 0, 0);
            LoggerFactory.getLogger("router"); // A router has its log, and so the JDK's modules, open from its start.
            if (Boolean.getBoolean("moved")) System.setProperty("java.home", "/no/such/folder");
            System.out.println("released");
            OptimisingCompiler.release();
            for (int i = 0; i < 100_000; i++) hot(i);
            System.out.println("heap of " + (Runtime.getRuntime().totalMemory() >> 20));
        }

        static void hot(int number) {
            if (Integer.toString(number).isEmpty()) throw new AssertionError();
        }
    }

    @Test
    void whatTheQuickCompilerHasCompiledIsOptimisedOnlyAfterTheRelease() throws Exception {
        assertThat(levelsWith("-Xcheck:jni")).containsExactly("1", "released", "4");
    }

    /** The JDK compiled a shared handle at its 128th call, which ended the reference that the 127th had returned. */
    @Test
    void alsoAfterManyOtherNativeCalls() throws Exception {
        assertThat(levelsWith("-Dlooks=124")).containsExactly("1", "released", "4");
    }

    @Test
    void alsoAfterAnUpgradeHasMovedItsJava() throws Exception {
        assertThat(levelsWith("-Dmoved=true")).containsExactly("1", "released", "4");
    }

    @Test
    void aFastLineHasItFromTheStart() throws Exception {
        assertThat(levelsWith("@jvm/fast-relay.options")).containsExactly("4", "released");
    }

    @Test
    void anOperatorCanStillForbidIt() throws Exception {
        assertThat(levelsWith("-XX:TieredStopAtLevel=1")).containsExactly("1", "released");
    }

    @ParameterizedTest
    @CsvSource({"3072, 96", "448, 14"})
    void aBusyRoutersYoungGenerationIsAFixedPartOfItsLargestHeap(int largestMib, int youngMib) throws Exception {
        String output = outputWith("-Xmx" + largestMib + "m");
        int heapMib = Integer.parseInt(output.replaceAll("(?s).*heap of (\\d+).*", "$1"));
        assertThat(heapMib).isBetween(youngMib * 9 / 10, youngMib + 10);
    }

    private static List<String> levelsWith(String option) throws Exception {
        return EVENT.matcher(outputWith(option))
                .results()
                .map(event -> event.group(1) != null ? event.group(1) : event.group(2))
                .distinct()
                .toList();
    }

    private static String outputWith(String option) throws Exception {
        Process jvm = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "@jvm/router.options",
                        "@jvm/daemon.options",
                        option,
                        "-Xbatch",
                        "-XX:CompileCommand=dontinline,*Subject::hot",
                        "-XX:CompileCommand=PrintCompilation,*Subject::hot",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Subject.class.getName())
                .redirectErrorStream(true)
                .start();
        String output = new String(jvm.getInputStream().readAllBytes(), UTF_8);
        assertThat(jvm.waitFor()).as(output).isZero();
        return output;
    }
}
