package org.hollowmere.core;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.fields;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaMethodCall;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** What lets one core run both in a daemon and, 40,000 times over and repeatably, in the simulator. */
class LayeringTest {
    private static final String ROOT = "org.hollowmere.core.";
    private static final JavaClasses CORE = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("org.hollowmere.core");

    /** A package may use only those in lower layers. */
    private static final List<Set<String>> LAYERS = List.of(
            Set.of("wire", "time"),
            Set.of("crypto"),
            Set.of("env", "flow"),
            Set.of("link"),
            Set.of("tunnel.cell"),
            Set.of("tunnel.path"),
            Set.of("tunnel.relay", "tunnel.client"),
            Set.of("garlic"),
            Set.of("netdb.record", "netdb.clock"),
            Set.of("netdb.membership", "networkfile"),
            Set.of("netdb.membership.rpc", "netdb.membership.self"),
            Set.of("netdb.membership.trust", "netdb.membership.proxy"),
            Set.of("netdb.membership.relays"),
            Set.of("netdb.membership.gossip", "netdb.membership.time"),
            Set.of("netdb.membership.server"),
            Set.of("netdb.floodfill", "netdb.client"),
            Set.of("netdb", "stream", "backup"),
            Set.of("stream.wire"),
            Set.of("stream.schedule", "stream.memory"),
            Set.of("stream.receive"),
            Set.of("stream.send"),
            Set.of("stream.connection"),
            Set.of("router"));

    private static final Map<String, Set<String>> IMPURE_CALLS = Map.of(
            "java.lang.System", Set.of("currentTimeMillis", "nanoTime", "identityHashCode", "getenv"),
            "java.lang.Math", Set.of("random"),
            "java.util.random.RandomGenerator", Set.of("getDefault", "of"));

    @Test
    void everyPackageHasItsLayer() {
        assertThat(CORE.stream()
                        .map(type -> type.getPackageName().substring(ROOT.length()))
                        .distinct())
                .containsExactlyInAnyOrderElementsOf(
                        LAYERS.stream().flatMap(Set::stream).toList());
    }

    @Test
    void dependenciesPointDownward() {
        for (int level = 0; level < LAYERS.size(); level++) {
            for (String user : LAYERS.get(level)) {
                String[] forbidden = LAYERS.subList(level, LAYERS.size()).stream()
                        .flatMap(Set::stream)
                        .filter(other -> !other.equals(user))
                        .map(other -> ROOT + other)
                        .toArray(String[]::new);
                noClasses()
                        .that()
                        .resideInAPackage(ROOT + user)
                        .should()
                        .dependOnClassesThat()
                        .resideInAnyPackage(forbidden)
                        .check(CORE);
            }
        }
    }

    @Test
    void streamsKnowNothingOfTheNetworkDatabase() {
        noClasses()
                .that()
                .resideInAPackage(ROOT + "stream..")
                .should()
                .dependOnClassesThat()
                .resideInAPackage(ROOT + "netdb..")
                .check(CORE);
    }

    /** A floodfill also enters itself. */
    @Test
    void onlyTheJudgeAndItsPingsChangeTheTableOfFloodfills() {
        DescribedPredicate<JavaAccess<?>> changes = DescribedPredicate.describe(
                "it changes the table",
                access -> access.getTargetOwner().getSimpleName().equals("FloodfillTable")
                        && access.getName().matches("put|remove"));
        noClasses()
                .that()
                .haveNameNotMatching(".*\\.(TableJudge|FailureDetector|LocalRouterInfo)")
                .should()
                .accessTargetWhere(changes)
                .check(CORE);
    }

    @Test
    void hasNoSocketsThreadsOrFiles() {
        String forbidden = "java\\.(net|nio\\.channels|nio\\.file|util\\.concurrent)\\..*"
                + "|java\\.lang\\.Thread.*|java\\.util\\.Timer|java\\.io\\.(File|RandomAccessFile|PrintStream).*";
        // Sodium is told where the library's file is.
        noClasses()
                .that()
                .doNotHaveFullyQualifiedName(ROOT + "crypto.Sodium")
                .should()
                .dependOnClassesThat()
                .haveNameMatching(forbidden)
                .check(CORE);
    }

    @Test
    void readsNoClockAndDrawsNoRandomnessOfItsOwn() {
        DescribedPredicate<JavaMethodCall> impure = DescribedPredicate.describe("it reads the outside world", call -> {
            JavaClass owner = call.getTargetOwner();
            return IMPURE_CALLS.getOrDefault(owner.getName(), Set.of()).contains(call.getName())
                    || (owner.getPackageName().equals("java.time")
                            && call.getName().matches("now|system.*"));
        });
        noClasses().should().callMethodWhere(impure).check(CORE);
    }

    /** A switch for an experiment was once left in. Only Sodium reads one, for the library's file. */
    @Test
    void readsNoSystemProperties() {
        DescribedPredicate<JavaMethodCall> reads = DescribedPredicate.describe(
                "it reads a system property",
                call -> call.getTargetOwner().getPackageName().equals("java.lang")
                        && call.getName().matches("get(Property|Properties|Boolean|Integer|Long)"));
        noClasses()
                .that()
                .doNotHaveFullyQualifiedName(ROOT + "crypto.Sodium")
                .should()
                .callMethodWhere(reads)
                .check(CORE);
    }

    @Test
    void hasNoMutableStatics() {
        fields().that()
                .areStatic()
                .and()
                .doNotHaveModifier(JavaModifier.SYNTHETIC)
                .should()
                .beFinal()
                .check(CORE);
    }
}
