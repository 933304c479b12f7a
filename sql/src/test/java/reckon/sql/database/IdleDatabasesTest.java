package reckon.sql.database;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reckon.sql.Sql;

class IdleDatabasesTest {
    @Test
    void theNextUserHasNeitherTheTablesNorTheFoldersOfTheLast(@TempDir Path folder) throws SQLException {
        IdleDatabases idle = new IdleDatabases();
        String file = Sql.literal(folder.resolve("a.parquet").toString());
        try (IdleDatabases.Loan loan = idle.borrow(Databases.Settings.reading(List.of(folder)))) {
            Databases.execute(loan.connection(), "CREATE TEMP TABLE t AS SELECT 1");
            Databases.execute(loan.connection(), "COPY t TO " + file);
        }
        try (IdleDatabases.Loan loan = idle.borrow(Databases.Settings.reading(List.of(folder)))) {
            assertThatThrownBy(() -> Databases.execute(loan.connection(), "FROM t"))
                    .hasMessageContaining("does not exist");
        }
        try (IdleDatabases.Loan loan = idle.borrow(Databases.Settings.reading(List.of()))) {
            assertThatThrownBy(() -> Databases.execute(loan.connection(), "FROM " + file))
                    .hasMessageContaining("Permission");
        }
    }
}
