package org.hollowmere.lab.scenario;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "floor",
        description = "Print the waits that propagation, and the bytes of long messages, would cost in a scenario.")
@SuppressWarnings("NullAway.Init") // Picocli fills the fields.
public final class FloorCommand implements Callable<Integer> {
    @Parameters(paramLabel = "SCENARIO", description = "A scenario file.")
    private Path file;

    @Mixin
    private ScenarioOptions options;

    @Override
    public Integer call() throws BadScenario, JsonProcessingException {
        var json = new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);
        System.out.println(json.writeValueAsString(Map.of("floor_ms", Floor.of(options.read(file)))));
        return ExitCode.OK;
    }
}
