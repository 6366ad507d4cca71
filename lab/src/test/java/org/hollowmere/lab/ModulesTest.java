package org.hollowmere.lab;

import static com.tngtech.archunit.core.domain.JavaCall.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.assignableTo;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.type;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.core.domain.properties.HasOwner.Predicates.With.owner;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaMethodCall;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.lang.reflect.Type;
import java.util.Comparator;
import java.util.Locale;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Id;
import org.hollowmere.text.UserLocale;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Rules for the whole project. They are here because only the lab sees every module. */
@Tag("slow")
class ModulesTest {
    private static final JavaClasses ALL = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("org.hollowmere");

    @Test
    void noPackagesDependOnEachOther() {
        slices().matching("org.hollowmere.(**)").should().beFreeOfCycles().check(ALL);
    }

    @Test
    void theNewsroomsProgramsDoNotUseEachOther() {
        slices().matching("org.hollowmere.newsroom.(source|journalist|host|admin)..")
                .should()
                .notDependOnEachOther()
                .check(ALL);
    }

    /** HashMap orders colliding keys only if their very class declares this. Otherwise a lookup visits them all. */
    @Test
    void keysThatPeersChooseAreComparableToTheirOwnKind() {
        assertThat(ALL.that(assignableTo(Id.class).or(belongToAnyOf(Endpoint.class, Contact.class))))
                .extracting(JavaClass::reflect)
                .filteredOn(kind -> !kind.equals(Id.class))
                .hasSizeGreaterThan(15)
                .allSatisfy(kind -> assertThat(kind.getGenericInterfaces())
                        .extracting(Type::getTypeName)
                        .contains("java.lang.Comparable<" + kind.getName() + ">"));
    }

    @Test
    void everyProgramBeginsByConfiningTheLocale() {
        assertThat(ALL.stream().flatMap(kind -> kind.getMethods().stream()))
                .filteredOn(method -> method.getName().equals("main"))
                .hasSizeGreaterThan(3)
                .allSatisfy(main -> assertThat(main.getMethodCallsFromSelf().stream()
                                .min(Comparator.comparingInt(JavaMethodCall::getLineNumber))
                                .map(call -> call.getTarget().getFullName()))
                        .as(main.getFullName())
                        .contains(UserLocale.class.getName() + ".confine()"));
    }

    @Test
    void nothingElseReadsOrSetsTheDefaultLocale() {
        noClasses()
                .that()
                .doNotBelongToAnyOf(UserLocale.class)
                .should()
                .callMethodWhere(target(owner(type(Locale.class))).and(target(nameMatching("[gs]etDefault"))))
                .check(ALL);
    }

    @Test
    void theClientLibraryStandsAlone() {
        noClasses()
                .that()
                .resideInAPackage("org.hollowmere.client..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("org.hollowmere.core..", "org.hollowmere.node..", "org.hollowmere.daemon..")
                .check(ALL);
    }

    @Test
    void aRouterLoadsHeavyLibrariesOnlyWhereTheyAreUsed() {
        noClasses()
                .that()
                .resideOutsideOfPackage("org.hollowmere.node.bridge")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("io.netty..")
                .check(ALL);
        noClasses()
                .that()
                .resideInAnyPackage(
                        "org.hollowmere.node..",
                        "org.hollowmere.text..",
                        "org.hollowmere.attachment..",
                        "org.hollowmere.cleaner..",
                        "org.hollowmere.mail..",
                        "org.hollowmere.upgrade..",
                        "org.hollowmere.chat..",
                        "org.hollowmere.newsroom..",
                        "org.hollowmere.daemon..")
                .and()
                .haveNameNotMatching(".*\\.ConfigFile.*")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("com.fasterxml.jackson.databind..", "com.fasterxml.jackson.dataformat..")
                .check(ALL);
        noClasses()
                .that()
                .resideOutsideOfPackages(
                        "org.hollowmere.node.sqlite",
                        "org.hollowmere.chat",
                        "org.hollowmere.mail..",
                        "org.hollowmere.upgrade..",
                        "org.hollowmere.store..",
                        "org.hollowmere.newsroom..",
                        "org.hollowmere.lab.machine",
                        "org.hollowmere.lab.newsroom..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("org.sqlite..", "java.sql..")
                .check(ALL);
    }
}
