package reckon.transfer.extract;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import reckon.plan.Lists;
import reckon.transfer.postgres.Postgres;

/**
 * A transaction that reads one state of a database. PostgreSQL finds tables, their files and their partitions in its newest
 * catalog, whatever the snapshot, and a table that was truncated or refreshed since does not show its rows of then. Locks that
 * come first prevent most of that. For the rest, the newest catalog is compared with the snapshot's for all that was read.
 */
final class Snapshot {
    /** Whatever a statement reads stays locked, also from within a function. PostgreSQL's own tables have the lower ids. */
    private static final String READ = """
            (SELECT DISTINCT relation, (pg_identify_object('pg_class'::regclass, relation, 0)).* FROM pg_locks
             WHERE pid = pg_backend_pid() AND locktype = 'relation' AND relation >= 16384) AS newest""";

    private static final String HOLDS_ROWS = "type NOT IN ('index', 'toast table')";

    private final Postgres postgres;

    /**
     * @param lockable the qualified names of those relations that LOCK takes
     * @param all with the others
     * @param obeysPolicies false to fail where row-level security would hide rows
     */
    Snapshot(Postgres postgres, List<String> lockable, List<String> all, boolean obeysPolicies) {
        this.postgres = postgres;
        postgres.begin("ISOLATION LEVEL REPEATABLE READ READ ONLY");
        postgres.execute("SET LOCAL row_security = " + obeysPolicies);
        // A parallel worker's locks end with it, so what it had read would not be known.
        postgres.execute("SET LOCAL max_parallel_workers_per_gather = 0");
        lockable.forEach(relation -> postgres.execute("LOCK " + relation + " IN ACCESS SHARE MODE"));
        postgres.execute(String.join(" UNION ALL ", Lists.map(all, "(SELECT 1 FROM %s LIMIT 0)"::formatted)));
    }

    /** A relation that was read so far, and that has been made, renamed, truncated or rewritten since the snapshot. */
    Optional<String> findChange() {
        return postgres.rows("""
                        SELECT identity FROM %s LEFT JOIN pg_class seen ON seen.oid = relation
                        WHERE %s AND (identity, coalesce(pg_relation_filenode(relation), 0))
                            IS DISTINCT FROM (relnamespace::regnamespace || '.' || quote_ident(relname), relfilenode)
                        ORDER BY 1""".formatted(READ, HOLDS_ROWS)).stream()
                .map(List::getFirst)
                .findFirst();
    }

    /** As {@link #findChange}, or one that was attached or detached. Only a later transaction sees that. */
    Optional<String> end() {
        Optional<String> change = findChange();
        List<String> read = Lists.map(
                postgres.rows("SELECT relation FROM %s WHERE %s".formatted(READ, HOLDS_ROWS)), List::getFirst);
        List<List<String>> then = linksOf(read);
        postgres.execute("COMMIT");
        List<List<String>> now = linksOf(read);
        // A partition that was attached only after its table had been copied does no harm.
        List<List<String>> nowRead = Lists.filter(now, Set.copyOf(read)::containsAll);
        return change.or(() -> Stream.concat(without(then, now), without(nowRead, then))
                .map(link -> postgres.rows("SELECT ?::oid::regclass", link.getFirst())
                        .getFirst()
                        .getFirst())
                .findFirst());
    }

    /** The ids of a table and of one of its partitions or heirs. */
    private List<List<String>> linksOf(List<String> relations) {
        String ids = "{" + String.join(",", relations) + "}";
        return postgres.rows(
                "SELECT inhparent, inhrelid FROM pg_inherits WHERE inhrelid = ANY (?::oid[]) OR inhparent = ANY (?::oid[]) ORDER BY 1, 2",
                ids,
                ids);
    }

    private static Stream<List<String>> without(List<List<String>> links, List<List<String>> others) {
        Set<List<String>> known = Set.copyOf(others);
        return links.stream().filter(link -> !known.contains(link));
    }
}
