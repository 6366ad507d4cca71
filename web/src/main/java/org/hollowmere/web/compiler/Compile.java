package org.hollowmere.web.compiler;

import java.io.File;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.teavm.backend.javascript.JSModuleType;
import org.teavm.callgraph.CallGraph;
import org.teavm.diagnostics.DefaultProblemTextConsumer;
import org.teavm.diagnostics.Problem;
import org.teavm.model.CallLocation;
import org.teavm.model.MethodReference;
import org.teavm.tooling.TeaVMProblemRenderer;
import org.teavm.tooling.TeaVMTargetType;
import org.teavm.tooling.TeaVMTool;
import org.teavm.tooling.TeaVMToolException;
import org.teavm.vm.TeaVMOptimizationLevel;

/** {@code Compile MAIN_CLASS FILE} writes that class, and all that it can reach, as a JavaScript module. */
public final class Compile {
    /** TeaVM would compile some of these, against a file system of its own that forgets everything. */
    private static final Pattern NOT_FOR_A_TAB = Pattern.compile(
            "java\\.io\\.(File|RandomAccessFile)|java\\.nio\\.file\\.(Files|Path)"
                    + "|java\\.net\\.URLConnection|(java\\.sql|io\\.netty|com\\.fasterxml)\\..*"
                    + "|org\\.hollowmere\\.(store\\.(disk|host|sql)|node\\.(sqlite|store)|newsroom\\.(admin|host|journalist))\\..*");

    private static final int MAX_COMPLAINTS = 20;
    private static final int CALLERS_SHOWN = 6;

    private static final String ADVICE = """
            The source's web page is compiled from the same Java as the program, and cannot have what is named above.
            Use something else there, or add it to web/src/main/java/org/hollowmere/web/jdk. See docs/web-page.md.""";

    private Compile() {}

    public static void main(String[] arguments) throws TeaVMToolException {
        TeaVMTool tool = toolFor(arguments[0], new File(arguments[1]));
        tool.generate();
        CallGraph calls = tool.getDependencyInfo().getCallGraph();
        Stream<String> missing = tool.getProblemProvider().getSevereProblems().stream()
                .map(problem -> textOf(problem) + callersOf(problem.getLocation(), calls));
        Stream<String> forbidden = tool.getDependencyInfo().getReachableMethods().stream()
                .filter(method -> NOT_FOR_A_TAB.matcher(method.getClassName()).matches())
                .map(method -> describeForbidden(method, calls));
        List<String> complaints = Stream.concat(missing, forbidden)
                .distinct()
                .limit(MAX_COMPLAINTS)
                .toList();
        if (complaints.isEmpty()) return;
        complaints.forEach(System.err::println);
        System.err.println(ADVICE);
        System.exit(1);
    }

    private static TeaVMTool toolFor(String mainClass, File output) {
        var tool = new TeaVMTool();
        tool.setMainClass(mainClass);
        tool.setClassPath(Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
                .map(File::new)
                .toList());
        tool.setTargetType(TeaVMTargetType.JAVASCRIPT);
        tool.setJsModuleType(JSModuleType.ES2015);
        tool.setTargetDirectory(output.getParentFile());
        tool.setTargetFileName(output.getName());
        tool.setOptimizationLevel(TeaVMOptimizationLevel.ADVANCED);
        tool.setObfuscated(System.getenv("READABLE") == null);
        // The comparison with the JVM runs a whole network.
        if (!mainClass.contains(".parity.")) tool.getTransformers().add(ListedOnlyPatch.class.getName());
        tool.setAssertionsRemoved(true);
        tool.setStrict(true); // Without it, no array bound, cast or null is checked, and the parsers rely on those.
        return tool;
    }

    private static String describeForbidden(MethodReference method, CallGraph calls) {
        return "A tab has no files, databases or sockets" + callersOf(new CallLocation(method), calls);
    }

    private static String textOf(Problem problem) {
        var text = new DefaultProblemTextConsumer();
        problem.render(text);
        return text.getText();
    }

    private static String callersOf(CallLocation location, CallGraph calls) {
        var stack = new StringBuilder();
        TeaVMProblemRenderer.renderCallStack(calls, location, stack);
        return String.join(
                "\n", stack.toString().lines().limit(CALLERS_SHOWN + 1).toList());
    }
}
