package reckon.acceptance.planner;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Long pipelines over (id, a, v), in which each view reads the one before it, {@code @}. {@code #} is its number. */
enum Chain {
    CASES("SELECT id, a, CASE WHEN v > # THEN v - 1 ELSE v + 2 END AS v FROM @"),
    SUMS("SELECT id, a, v + 1 AS v FROM @"),
    CROSSED("SELECT id, (a + v) % 97 AS a, (a - v) % 89 AS v FROM @"),
    FILTERS("FROM @ WHERE id <> 1000 + #"),
    FILTERED_CASES("SELECT id, a, CASE WHEN v > # THEN v - 1 ELSE v + 2 END AS v FROM @ WHERE v <> -#"),
    MIXED(
            "SELECT id, a, v + 1 AS v FROM @",
            "SELECT id, a, max(v) OVER (PARTITION BY a) AS v FROM @",
            "SELECT x.id, x.a, x.v + d.v AS v FROM @ x JOIN s0 d ON x.a = d.id",
            "FROM @ QUALIFY row_number() OVER (PARTITION BY id ORDER BY v) = 1"),
    JOINS("SELECT x.id, x.a, x.v + d.v AS v FROM @ x JOIN s0 d ON x.a = d.id"),
    LEFT_JOINS("SELECT x.id, x.a, coalesce(d.v, x.v) AS v FROM @ x LEFT JOIN s0 d ON x.v + 1 = d.id"),
    SELF_JOINS("SELECT id, x.a, y.v FROM @ x JOIN @ y USING (id)"),
    SEMI_JOINS("FROM @ WHERE id IN (SELECT id FROM @ WHERE v <> -#)"),
    GROUPS("SELECT id, min(a) AS a, max(v) + 1 AS v FROM @ GROUP BY id"),
    WINDOWS("SELECT id, a, max(v) OVER (PARTITION BY id) + 1 AS v FROM @"),
    UNIONS("FROM @ UNION ALL SELECT #, 1, 2"),
    SPLITS("SELECT id, a, v + 1 AS v FROM @ WHERE v % 2 = 0 UNION ALL SELECT id, a, v + 3 FROM @ WHERE v % 2 <> 0"),
    PLAIN_SPLITS("FROM @ WHERE hash(id, #) < hash(a) UNION ALL FROM @ WHERE hash(id, #) >= hash(a)");

    private final List<String> links;

    Chain(String... links) {
        this.links = List.of(links);
    }

    /** The views s1 to s{@code count}. */
    String views(int count) {
        return IntStream.rangeClosed(1, count)
                .mapToObj(n -> "CREATE VIEW s" + n + " AS " + link(n) + ";\n")
                .collect(Collectors.joining());
    }

    /** The same as the start of one query. */
    String ctes(int count) {
        return IntStream.rangeClosed(1, count)
                .mapToObj(n -> "s" + n + " AS (" + link(n) + ")")
                .collect(Collectors.joining(",\n", "WITH ", "\n"));
    }

    private String link(int n) {
        return links.get(n % links.size()).replace("@", "s" + (n - 1)).replace("#", Integer.toString(n));
    }
}
