package reckon.transfer.jdbc;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import reckon.plan.ReckonException;

/** Statements with small results. */
public final class Queries {
    private Queries() {}

    /** Each value is text, and a NULL is empty. A statement that is no query gives one row, with the number of rows that it changed. */
    public static List<List<String>> rows(
            Connection connection, Function<SQLException, ReckonException> failure, String sql, Object... parameters) {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            for (int i = 0; i < parameters.length; i++) {
                statement.setObject(i + 1, parameters[i]);
            }
            if (!statement.execute()) {
                return List.of(List.of(Long.toString(statement.getLargeUpdateCount())));
            }
            List<List<String>> rows = new ArrayList<>();
            try (ResultSet result = statement.getResultSet()) {
                while (result.next()) {
                    List<String> row = new ArrayList<>();
                    for (int i = 1; i <= result.getMetaData().getColumnCount(); i++) {
                        row.add(Objects.toString(result.getString(i), ""));
                    }
                    rows.add(row);
                }
            }
            return rows;
        } catch (SQLException e) {
            throw failure.apply(e);
        }
    }
}
