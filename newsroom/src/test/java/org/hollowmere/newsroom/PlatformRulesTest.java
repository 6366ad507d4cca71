package org.hollowmere.newsroom;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** The logic of hosts, desks and sources must be a function of its {@code Platform}, or no seed can replay it. */
class PlatformRulesTest {
    /** What the lab replaces or does not run: routers, pages, and other programs. */
    private static final String NOT_SIMULATED =
            ".*\\.((platform|web|formats)\\..*|ClientRouter|Stream\\w+|BootstrapOptions"
                    + "|HostedNewsroom|\\w+Pages?|JournalistSession|CleanerProcess|Export)(\\$.*)?";

    private static final Pattern BYPASSES_THE_PLATFORM = Pattern.compile(String.join(
            "|",
            "java.lang.System.(nanoTime|currentTimeMillis)",
            "java.time.\\w+.now",
            "java.lang.Thread\\..*",
            "java.lang.Runtime.availableProcessors",
            ".*\\.(wait|notify|notifyAll|parallel|parallelStream)",
            "java.util.concurrent.(Semaphore|CountDownLatch|Executors|\\w*Blocking\\w*|locks|ThreadLocalRandom)\\..*",
            "java.util.concurrent.\\w*Future.(get|join|\\w+Async|\\w+Timeout)",
            "(java.security.SecureRandom|java.util.Random|org.hollowmere.core.crypto.SodiumCrypto).<init>",
            "org.hollowmere.core.crypto.Argon2id.hash",
            "java.nio.channels.FileChannel.force",
            "java.nio.file.Files.getFileStore",
            "org.hollowmere.node.store.PrivateFiles.(settle|publish)",
            "org.sqlite.JDBC\\..*"));

    @Test
    void theLogicUsesItsMachineOnlyThroughThePlatform() {
        noClasses()
                .that()
                .haveNameNotMatching(NOT_SIMULATED)
                .should()
                .accessTargetWhere(describe("bypasses the platform", PlatformRulesTest::bypassesThePlatform))
                .check(new ClassFileImporter()
                        .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
                        .importPackages(
                                "org.hollowmere.store",
                                "org.hollowmere.text",
                                "org.hollowmere.attachment",
                                "org.hollowmere.cleaner",
                                "org.hollowmere.newsroom"));
    }

    private static boolean bypassesThePlatform(JavaAccess<?> access) {
        return BYPASSES_THE_PLATFORM
                .matcher(access.getTargetOwner().getName() + "." + access.getName())
                .matches();
    }
}
