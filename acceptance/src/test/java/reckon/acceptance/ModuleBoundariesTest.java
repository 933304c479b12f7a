package reckon.acceptance;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import reckon.acceptance.circle.egg.Egg;
import reckon.acceptance.circle.hen.Hen;
import reckon.ledger.LedgerView;
import reckon.warehouse.Records;
import reckon.warehouse.Warehouse;

/** Maven keeps the modules' dependencies pointing one way. These are the rules that it cannot see. */
class ModuleBoundariesTest {
    private static final JavaClasses PRODUCT = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .withImportOption(location -> !location.contains("-tests.jar"))
            .importPackages("reckon");
    private static final ArchRule NO_CYCLES =
            slices().matching("reckon.(**)").should().beFreeOfCycles();
    private static final String[] PURE = {
        "reckon.planner..",
        "reckon.schedule..",
        "reckon.exchange..",
        "reckon.protocol..",
        "reckon.ledger..",
        "reckon.commit.."
    };

    @Test
    void packagesHaveNoCycles() {
        NO_CYCLES.check(PRODUCT);
        // Two families can need each other through different members.
        slices().matching("reckon.(*)..").should().beFreeOfCycles().check(PRODUCT);
    }

    @Test
    void aCycleBetweenTwoSubPackagesIsFound() {
        JavaClasses planted = new ClassFileImporter().importClasses(Hen.class, Egg.class);

        assertThatThrownBy(() -> NO_CYCLES.check(planted))
                .hasMessageContainingAll("Cycle detected", "acceptance.circle.hen", "acceptance.circle.egg");
    }

    @Test
    void onlyTheReadersAndWritersOfLakesKnowIcebergsLibrary() {
        noClasses()
                .that()
                .resideOutsideOfPackages("reckon.iceberg..", "reckon.transfer.lake..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("org.apache.iceberg..")
                .check(PRODUCT);
    }

    @Test
    void onlyThoseAndTheReaderOfAvroKnowAvrosLibrary() {
        noClasses()
                .that()
                .resideOutsideOfPackages("reckon.iceberg..", "reckon.transfer.lake..", "reckon.input.avro..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("org.apache.avro..")
                .check(PRODUCT);
    }

    @Test
    void thePlannerAndTheStateMachinesHaveNoFilesSocketsThreadsOrClocks() {
        noClasses()
                .that()
                .resideInAnyPackage(PURE)
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(
                        "java.nio.file..", "java.nio.channels..", "java.net..", "java.sql..", "org.apache.ratis..")
                .orShould()
                .dependOnClassesThat()
                .belongToAnyOf(Thread.class, Warehouse.class, Records.class)
                .orShould()
                .callMethod(System.class, "nanoTime")
                .orShould()
                .callMethod(System.class, "currentTimeMillis")
                .orShould()
                .callMethod(Instant.class, "now")
                .check(PRODUCT);
    }

    @Test
    void whoeverAsksForTheHistorySaysInWhichProject() {
        noClasses()
                .should()
                .accessTargetWhere(DescribedPredicate.describe(
                        "LedgerView.published()",
                        access -> access.getTargetOwner().isAssignableTo(LedgerView.class)
                                && access.getTarget().getFullName().endsWith(".published()")))
                .check(PRODUCT);
    }

    @Test
    void nothingButTheCommandsKnowsTheExample() {
        classes()
                .that()
                .resideInAnyPackage("reckon.example..", "reckon.audit..")
                .should()
                .onlyHaveDependentClassesThat()
                .resideInAnyPackage("reckon.example..", "reckon.audit..", "reckon.cli..")
                .check(PRODUCT);
    }

    @Test
    void theAuditSharesNoLogicWithTheEngineThatItJudges() {
        noClasses()
                .that()
                .resideInAPackage("reckon.audit..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(PURE)
                .orShould()
                .dependOnClassesThat()
                .resideInAnyPackage(
                        "reckon.columns..",
                        "reckon.operators..",
                        "reckon.input..",
                        "reckon.parquet..",
                        "reckon.duck..",
                        "reckon.task..")
                .check(PRODUCT);
    }
}
