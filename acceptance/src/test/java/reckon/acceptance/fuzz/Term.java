package reckon.acceptance.fuzz;

import java.util.List;
import reckon.sql.Sql;

/** A column or an expression. */
record Term(String sql, Family family) {
    static String commas(List<Term> terms) {
        return Sql.commas(terms, Term::sql);
    }

    Term in(String alias) {
        return new Term(alias + "." + sql, family);
    }
}
