package org.hollowmere.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunScriptTest {
    /** Each input once overwrote the one before. Jazzer is there only after packaging, so how it ends is not checked. */
    @Test
    void fuzzingStartsFromTheWholeCorpus(@TempDir Path work) throws Exception {
        var run = new ProcessBuilder("./run", "1", "readers").redirectErrorStream(true);
        run.environment().put("FUZZ_WORK", work.toString());
        run.environment().put("HOLLOWMERE_NO_BUILD", "1");
        run.redirectOutput(ProcessBuilder.Redirect.DISCARD).start().waitFor();

        List<String> kept = Files.readAllLines(Path.of("corpus", "readers"));
        assertThat(kept).hasSizeGreaterThan(1);
        for (int i = 0; i < kept.size(); i++) {
            assertThat(work.resolve("readers/corpus/kept-" + i))
                    .hasBinaryContent(Base64.getDecoder().decode(kept.get(i)));
        }
    }
}
