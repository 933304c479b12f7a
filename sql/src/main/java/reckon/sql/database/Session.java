package reckon.sql.database;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.plan.PlanningThread;
import reckon.sql.Limits;
import reckon.sql.Refusal;
import reckon.sql.Sql;
import reckon.sql.builtin.TimeGuards;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Asks a DuckDB database about SQL. What it rejects becomes a {@link Refusal}. Used by one thread. */
public final class Session implements AutoCloseable {
    private static final long MEMORY_BYTES = 512L << 20;
    private static final ParsedTexts PARSED = new ParsedTexts();
    private static final IdleDatabases IDLE = new IdleDatabases();
    private static final IdleDatabases IDLE_STRICT = new IdleDatabases(StrictCasts::register);

    /** How DuckDB writes a DOUBLE that JSON has no number for. Inside a string the quote would be escaped. */
    private static final Pattern NOT_FINITE = Pattern.compile("\"value\":(-?(?:NAN|INF|Infinity|NaN))");
    /** DuckDB bounds the depth of what it writes. */
    private static final JsonMapper JSON = JsonMapper.builder(JsonFactory.builder()
                    .streamReadConstraints(StreamReadConstraints.builder()
                            .maxNestingDepth(Integer.MAX_VALUE)
                            .build())
                    .build())
            .build();

    private final Connection connection;
    private final int querySeconds;

    /** By their text. Parsing the query around a call would take twice as long as the call. */
    private final Map<String, PreparedStatement> serializers = new HashMap<>();

    private final Map<String, SideSessions.Question<JsonNode>> parsedAhead = new HashMap<>();

    private interface Query {
        ResultSet run() throws SQLException;
    }

    public Session(Connection connection) {
        this(connection, 0);
    }

    /** @param querySeconds how long a query for values may run; 0 for as long as it takes */
    public Session(Connection connection, int querySeconds) {
        this.connection = connection;
        this.querySeconds = querySeconds;
    }

    public Connection connection() {
        return connection;
    }

    public int querySeconds() {
        return querySeconds;
    }

    /**
     * Does the work on a new connection to an empty database that can touch no file. The work must create only
     * temporary objects, which end with the connection, since the database is kept for the next call.
     */
    public static <T> T withEmptyDatabase(String timeZone, Function<Session, T> work) {
        return borrow(IDLE, timeZone, work);
    }

    /** The same on a database with {@link StrictCasts}, for which this session converts. It must be in that zone. */
    public <T> T withStrictDatabase(String timeZone, Function<Session, T> work) {
        return StrictCasts.during(this, () -> borrow(IDLE_STRICT, timeZone, work));
    }

    private static <T> T borrow(IdleDatabases idle, String timeZone, Function<Session, T> work) {
        try (IdleDatabases.Loan loan =
                idle.borrow(new Databases.Settings(1, MEMORY_BYTES, null, "UTC", List.of(), ""))) {
            return work.apply(inZone(loan.connection(), timeZone));
        } catch (SQLException e) {
            throw refusal(e);
        }
    }

    private static Session inZone(Connection connection, String timeZone) {
        TimeGuards.checkZone(timeZone);
        Session session = new Session(connection, Limits.CONSTANT_SECONDS);
        session.execute("SET SESSION TimeZone = " + Sql.literal(timeZone));
        return session;
    }

    public void execute(String sql) {
        try {
            Databases.execute(connection, sql);
        } catch (SQLException e) {
            throw refusal(e);
        }
    }

    public void setVariables(Map<String, String> variables) {
        variables.forEach((name, value) ->
                execute("SET VARIABLE " + Sql.identifier(name) + " = CAST(" + Sql.literal(value) + " AS VARCHAR)"));
    }

    /** The first column of every row, as text. */
    public List<@Nullable String> column(String sql) {
        try (Statement statement = connection.createStatement()) {
            return column(statement, () -> statement.executeQuery(sql));
        } catch (SQLException e) {
            throw refusal(e);
        }
    }

    private List<@Nullable String> column(Statement statement, Query query) throws SQLException {
        statement.setQueryTimeout(querySeconds);
        PlanningThread.whenAbandoned(() -> cancel(statement));
        List<@Nullable String> values = new ArrayList<>();
        try (ResultSet rows = query.run()) {
            while (rows.next()) {
                values.add(rows.getString(1));
            }
        } catch (SQLTimeoutException _) {
            throw new Refusal("binding the statement or computing a constant takes more than " + querySeconds + " s");
        }
        return values;
    }

    private static void cancel(Statement statement) {
        try {
            statement.cancel();
        } catch (SQLException _) {
            // It has ended already.
        }
    }

    public @Nullable String evaluate(String expression) {
        return column("SELECT CAST((" + expression + "\n) AS VARCHAR)").getFirst();
    }

    /** The bound, typed and decorrelated plan of a query that starts at this line of the file. */
    public JsonNode plan(String query, int line) {
        JsonNode plan = treeOf(textOf("json_serialize_plan($1::VARCHAR, optimize := false)", query), query, line)
                .at("/plans/0");
        if (InCopies.of(plan).copied() > Limits.COPIED_TERMS) {
            throw Limits.tooLarge(line);
        }
        return plan;
    }

    public JsonNode syntaxTree(String query, int line) {
        SideSessions.Question<JsonNode> asked = parsedAhead.remove(query);
        JsonNode early = asked == null ? null : asked.answer();
        if (early != null) {
            return early;
        }
        String text = PARSED.of(query);
        if (text != null) {
            return treeOf(text, query, line);
        }
        text = textOf("json_serialize_sql($1::VARCHAR)", query);
        JsonNode tree = treeOf(text, query, line);
        PARSED.keep(query, Objects.requireNonNull(text));
        return tree;
    }

    /** A query for the expression by itself. */
    public Stream<String> alone(JsonNode expression) {
        JsonNode tree = syntaxTree("SELECT 1", 0);
        ((ObjectNode) tree.path("statements").path(0).path("node"))
                .putArray("select_list")
                .add(((ObjectNode) expression.deepCopy()).put("alias", ""));
        return Stream.ofNullable(evaluate("json_deserialize_sql(" + Sql.literal(tree.toString()) + ")"));
    }

    /** Begins what the next call of {@link #syntaxTree} for this text would do. A mistake is left for that call. */
    public void parseAhead(String query, SideSessions side) {
        if (PARSED.of(query) == null) {
            parsedAhead.computeIfAbsent(query, _ -> side.ask(other -> other.syntaxTree(query, 0)));
        }
    }

    private static JsonNode treeOf(@Nullable String text, String query, int line) {
        if (text == null) {
            throw Limits.tooLarge(line);
        }
        if (text.isEmpty()) {
            throw new Refusal(
                    line,
                    "the statement has a constant that is not text or a number, such as a BIT string, which is not supported");
        }
        JsonNode reply = JSON.readTree(NOT_FINITE.matcher(text).replaceAll("\"value\":\"$1\""));
        if (reply.path("error").asBoolean(false)) {
            String before = before(query, reply.path("position").asInt(0));
            throw new Refusal(
                    line + (int) before.chars().filter(c -> c == '\n').count(),
                    oneLine(reply.path("error_message").asString("")));
        }
        return reply;
    }

    /** Null if it is too large. */
    private @Nullable String textOf(String call, String query) {
        try {
            PreparedStatement statement = serializer(call);
            statement.setString(1, query);
            statement.setLong(2, Limits.PLAN_BYTES + Limits.PLAN_BYTES_PER_CHARACTER * query.length());
            return column(statement, statement::executeQuery).getFirst();
        } catch (SQLException e) {
            if (String.valueOf(e.getMessage()).startsWith("Out of Memory Error")) {
                return null;
            }
            throw refusal(e);
        }
    }

    /** The driver closes a statement that has failed, and all of them with their connection. */
    private PreparedStatement serializer(String call) throws SQLException {
        PreparedStatement statement = serializers.get(call);
        if (statement == null || statement.isClosed()) {
            statement = connection.prepareStatement("SELECT CASE WHEN strlen(tree) <= $2::BIGINT THEN tree END"
                    + " FROM (SELECT coalesce(" + call + ", '') AS tree)");
            serializers.put(call, statement);
        }
        return statement;
    }

    /** DuckDB counts positions in bytes. */
    public static String before(String text, int position) {
        byte[] bytes = text.getBytes(UTF_8);
        return new String(bytes, 0, Math.clamp(position, 0, bytes.length), UTF_8);
    }

    private static Refusal refusal(SQLException failure) {
        // What follows LINE quotes our SQL, not the user's.
        return new Refusal(oneLine(String.valueOf(failure.getMessage()).split("\n+LINE \\d+:", 2)[0]));
    }

    private static String oneLine(String message) {
        return message.strip().replaceAll("\\s*\n\\s*", " ");
    }

    @Override
    public void close() {
        try {
            connection.close();
        } catch (SQLException e) {
            throw new IllegalStateException("cannot close an in-memory database", e);
        }
    }
}
