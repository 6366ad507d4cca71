package org.hollowmere.lab;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.hollowmere.newsroom.rpc.BootstrapOptions;
import org.hollowmere.newsroom.rpc.ClientRouter;
import org.hollowmere.newsroom.rpc.Invitations;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The clients of the store, of mail and of a newsroom can run where there is no disk, as in a browser. */
@Tag("slow")
class ClientsAndHostsTest {
    private static final JavaClasses ALL = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("org.hollowmere.store", "org.hollowmere.mail", "org.hollowmere.newsroom");

    private static final DescribedPredicate<JavaClass> CLIENTS = resideInAnyPackage(
            "..store.(client|group|protocol|record|rpc|wire|work)",
            "..mail.(box|drop|facts|hosts|send)",
            "..newsroom.(attachment|format|protocol|rpc|source|web)");

    /** So a new package counts as a host's until it is named above. */
    @Test
    void clientsUseOnlyEachOtherAndThePlatform() {
        noClasses()
                .that(CLIENTS)
                .should()
                .dependOnClassesThat(resideInAnyPackage(
                                "org.hollowmere.store..", "org.hollowmere.mail..", "org.hollowmere.newsroom..")
                        .and(DescribedPredicate.not(CLIENTS.or(resideInAnyPackage("..store.platform")))))
                .check(ALL);
    }

    @Test
    void clientsNeedNoSqlite() {
        noClasses()
                .that(CLIENTS)
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("java.sql..", "org.sqlite..", "org.hollowmere.node.sqlite")
                .check(ALL);
    }

    /** The exceptions serve the command line: they read what it names, or save a source's replies. */
    @Test
    void clientsNeedNoFiles() {
        noClasses()
                .that(CLIENTS.and(DescribedPredicate.not(
                        belongToAnyOf(BootstrapOptions.class, Invitations.class).or(nameMatching(".*\\.ReplyExport")))))
                .should()
                .dependOnClassesThat(resideInAnyPackage("java.nio.file..", "org.hollowmere.node.store")
                        .or(nameMatching(
                                "java\\.io\\.(File\\w*|RandomAccessFile)|.*\\.FileChannel|.*\\.platform\\.Disk")))
                .check(ALL);
    }

    /** The platform does that for them. The exceptions start a router, or serve the pages. */
    @Test
    void clientsStartNoThreads() {
        noClasses()
                .that(CLIENTS.and(DescribedPredicate.not(
                        belongToAnyOf(ClientRouter.class).or(resideInAnyPackage("..newsroom.web")))))
                .should()
                .dependOnClassesThat(nameMatching(
                        "java\\.lang\\.Thread(\\$.*)?|java\\.util\\.(Timer|concurrent\\.(Executors|\\w*Pool\\w*))"))
                .check(ALL);
    }
}
