package reckon.acceptance.nights;

import java.io.IOException;
import java.time.LocalDate;
import java.time.YearMonth;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import reckon.acceptance.cluster.RunningCluster;
import reckon.acceptance.nights.Depots.Upload;
import tools.jackson.databind.JsonNode;

/** Plays some nights whose truth it knows, and follows the advice of each refusal. It lists what went wrong. */
final class Week {
    /** Submits a request. A test of the week itself puts a fault in here. */
    interface Desk {
        JsonNode submit(String key, String sql, Map<String, Object> fields);
    }

    private record Night(LocalDate day, List<Upload> uploads, String key, int layout) {}

    private static final Pattern ADVICE = Pattern.compile("--replaces '([^']*)'");
    private static final List<String> SPELLINGS = List.of("", "T00:00:00+00:00", " 03:00:00");
    private static final String FEES = """
            CREATE TABLE fees AS SELECT next_number('$own', row_number() OVER (ORDER BY customer)) AS number, customer,
                getvariable('month') AS month FROM 'rates.parquet';""";
    private static final String ROLL_UP = """
            CREATE TABLE statements AS SELECT next_number('$own', row_number() OVER (ORDER BY customer)) AS number, customer,
                sum(total) AS total FROM read_parquet('published/$own-night-*/invoices/*.parquet', union_by_name = true)
            GROUP BY customer;""";

    final List<String> faults = new ArrayList<>();
    final List<String> story = new ArrayList<>();
    int submissions;

    private final Office office;
    private final Desk desk;
    private final Random random;
    private final Depots depots;
    private final boolean onS3;
    private final List<Night> nights = new ArrayList<>();
    private final List<JsonNode> published = new ArrayList<>();
    private long nextId = 1;

    Week(Office office, long seed, boolean large, Desk desk) {
        this.office = office;
        this.desk = desk;
        random = new Random(new SplittableRandom(seed).nextLong());
        depots = new Depots(office, random, large);
        onS3 = random.nextInt(5) == 0;
        story.add("seed %d: %s, on S3 %s".formatted(seed, depots, onS3));
    }

    static Desk deskOf(Office office) {
        return (key, sql, fields) -> office.submit(
                key,
                sql,
                fields.entrySet().stream()
                        .flatMap(field -> Stream.of(field.getKey(), field.getValue()))
                        .toArray());
    }

    /** It stops at the first fault, since the truth is unknown from there on. */
    Week play(int moves) throws IOException {
        nextNight(false);
        for (int move = 0; move < moves && faults.isEmpty(); move++) {
            if (random.nextInt(3) == 0) {
                story.add(depots.change(random));
            }
            switch (random.nextInt(12)) {
                case 0 ->
                    again(
                            "resend",
                            uploads ->
                                    uploads.stream().map(Upload::exportedAgain).toList());
                case 1 ->
                    again(
                            "correction",
                            uploads -> uploads.stream().map(Upload::corrected).toList());
                case 2 ->
                    again(
                            "late file",
                            uploads -> Stream.concat(
                                            uploads.stream(),
                                            Stream.of(upload(uploads.getFirst().day())))
                                    .toList());
                case 3 -> again("same files", uploads -> uploads);
                case 4 -> nextNight(true);
                case 5 -> otherPipeline();
                case 6, 7 -> slip();
                default -> nextNight(false);
            }
        }
        if (depots.leavesOut && faults.isEmpty()) {
            requireEachLineOnce();
        }
        return this;
    }

    private void nextNight(boolean stale) throws IOException {
        LocalDate day = LocalDate.of(2027, 1, 4).plusDays(nights.size());
        List<Upload> uploads = Stream.generate(() -> upload(day)).limit(3).toList();
        // A file that was written anew in another layout is no stale file, and a pipeline may drop one by itself.
        if (stale && nights.getLast().layout == depots.layout()) {
            List<Upload> mixed = List.of(nights.getLast().uploads.getFirst(), uploads.get(1), uploads.get(2));
            if (depots.leavesOut || depots.variable == Depots.Variable.DAY) {
                uploads = mixed;
            } else if (refusalOf(night("stale file", day, mixed, Map.of())).isEmpty()) {
                faults.add("billed twice: a stale file");
                return;
            }
        }
        JsonNode run = night("next night", day, uploads, Map.of());
        refusalOf(run).ifPresent(error -> faults.add("next night refused: " + error));
        List<Upload> own =
                uploads.stream().filter(upload -> upload.day().equals(day)).toList();
        nights.add(new Night(day, own, run.path("key").asString(""), depots.layout()));
    }

    private void again(String what, UnaryOperator<List<Upload>> change) throws IOException {
        int index = random.nextBoolean() ? nights.size() - 1 : random.nextInt(nights.size());
        Night night = nights.get(index);
        List<Upload> uploads = change.apply(night.uploads);
        Optional<String> refusal = refusalOf(night(what, night.day, uploads, Map.of()));
        if (depots.leavesOut) {
            refusal.filter(error -> !what.equals("same files") || !error.contains("the same SQL"))
                    .ifPresent(error -> faults.add("unbilled rows refused: " + error));
            nights.set(index, new Night(night.day, uploads, night.key, depots.layout()));
            return;
        }
        if (refusal.isEmpty()) {
            faults.add("billed twice: " + what);
            return;
        }
        Matcher advice = ADVICE.matcher(refusal.get());
        if (!advice.find() || !advice.group(1).equals(night.key)) {
            faults.add("advice names another run than " + night.key + ": " + refusal.get());
        } else if (random.nextBoolean()) {
            JsonNode run = night("as advised", night.day, uploads, Map.of("replaces", night.key));
            refusalOf(run).ifPresent(error -> faults.add("advice failed: " + error));
            nights.set(index, new Night(night.day, uploads, run.path("key").asString(""), depots.layout()));
        }
    }

    /** A mistake in the command or the SQL that would bill the last night again, or take its bills away. */
    private void slip() throws IOException {
        Night last = nights.getLast();
        LocalDate next = last.day.plusDays(1);
        String what = "another night replaced";
        String expected = "drop out of published/";
        JsonNode run;
        if (depots.leavesOut) {
            what = "a window that misses";
            expected = "misses them";
            run = night(what, last.day, last.uploads, Map.of(), depots.sql(next.toString()));
        } else if (depots.variable == Depots.Variable.PRINTED_DAY) {
            what = "yesterday's files";
            expected = "already billed";
            run = night(what, next, last.uploads, Map.of());
        } else {
            run = night(
                    what, next, Stream.generate(() -> upload(next)).limit(3).toList(), Map.of("replaces", last.key));
        }
        if (!refusalOf(run).orElse("").contains(expected)) {
            faults.add("billed twice or lost: " + what);
        }
    }

    /** It draws from the nights' series, and is then submitted once more with an edit. */
    private void otherPipeline() {
        boolean fees =
                depots.variable != Depots.Variable.NONE && depots.rates == Depots.Rates.FEW && random.nextBoolean();
        if (!fees && depots.leavesOut) {
            return;
        }
        String what = fees ? "fees" : "roll-up of " + nights.size() + " nights";
        boolean due = fees || !story.contains(what);
        boolean again = fees && story.contains(what) && !story.contains("fees again");
        story.add(what);
        String sql = fees ? FEES : ROLL_UP;
        Map<String, String> month =
                Map.of("month", YearMonth.of(2027, 1).plusMonths(submissions).toString());
        Map<String, Object> fields = Map.of("variables", month);
        Optional<String> refusal =
                due ? refusalOf(desk.submit("other-" + submissions++, sql, fields)) : Optional.empty();
        if (again && refusal.orElse("").contains("as fixed fees are, give --again this once")) {
            story.add("fees again");
            refusal = refusalOf(desk.submit("other-" + submissions++, sql, Map.of("variables", month, "again", true)));
        }
        if (!due) {
            Matcher advice = ADVICE.matcher(refusalOf(desk.submit("other-" + submissions++, sql, fields))
                    .orElse(""));
            refusal = advice.find()
                    ? refusalOf(desk.submit(
                            "other-" + submissions++, sql, Map.of("variables", month, "replaces", advice.group(1))))
                    : Optional.of("the same roll-up was not told to replace the first");
        }
        refusal.ifPresent(error -> faults.add("other pipeline refused: " + error));
        if (refusalOf(desk.submit("other-" + submissions++, sql.replace("AS number,", "AS number, 1 AS edit,"), fields))
                .isEmpty()) {
            faults.add("billed twice: other pipeline");
        }
    }

    private JsonNode night(String what, LocalDate day, List<Upload> uploads, Map<String, Object> more)
            throws IOException {
        return night(what, day, uploads, more, depots.sql());
    }

    private JsonNode night(String what, LocalDate day, List<Upload> uploads, Map<String, Object> more, String sql)
            throws IOException {
        depots.deliver(uploads);
        Map<String, Object> fields = new HashMap<>(more);
        fields.put(
                "variables",
                Map.of(
                        "day",
                        day + SPELLINGS.get(random.nextInt(SPELLINGS.size())),
                        "currency",
                        "EUR",
                        "attempt",
                        "try " + submissions));
        fields.put("time_zone", random.nextInt(8) == 0 ? "Asia/Tokyo" : "UTC");
        if (onS3) {
            fields.put("input", office.copyToS3());
        }
        String key = "night-" + submissions++;
        JsonNode run = desk.submit(key, sql, fields);
        story.add("%s of %s as %s: %s".formatted(what, day, key, refusalOf(run).orElse("published")));
        if (refusalOf(run).isEmpty()) {
            published.add(run);
        }
        return run;
    }

    private void requireEachLineOnce() {
        List<String> lines = published.stream()
                .map(run -> "'" + run.path("output").asString() + "/lines/*.parquet'")
                .toList();
        long delivered = nights.stream()
                .flatMap(night -> night.uploads.stream())
                .mapToLong(Upload::rows)
                .sum();
        List<String> billed = RunningCluster.rows(
                "SELECT count(*), count(DISTINCT id) FROM read_parquet(" + lines + ", union_by_name = true)");
        if (!billed.equals(List.of(delivered + "," + delivered))) {
            faults.add("of " + delivered + " shipments, the lines and the distinct ones are " + billed);
        }
    }

    private Upload upload(LocalDate day) {
        Upload upload = new Upload(nextId, depots.rows + random.nextInt(depots.rows / 4), day, 0, 0);
        nextId += upload.rows();
        return upload;
    }

    private static Optional<String> refusalOf(JsonNode run) {
        return run.path("state").asString("").equals("published")
                ? Optional.empty()
                : Optional.of(run.path("error").asString(run.toString()));
    }
}
