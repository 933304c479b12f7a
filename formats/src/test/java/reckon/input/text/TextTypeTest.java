package reckon.input.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.text.DecimalFormat;
import java.text.DecimalFormatSymbols;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reckon.plan.Type;

class TextTypeTest {
    private static final int SEEDS = 5000;
    private static final Type TIMESTAMP = Type.of(Type.Kind.TIMESTAMP);

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            BIGINT       | 007                               | 7
            BIGINT       | 17.0                              | 17
            BIGINT       | 1.5                               |
            BIGINT       | 1.23457E+17                       |
            BIGINT       | 0x10                              |
            BIGINT       | 1_000                             |
            BIGINT       | -                                 |
            BIGINT       | 9223372036854775808               |
            UTINYINT     | -1                                |
            DECIMAL      | 1e-2                              | 0.01
            DECIMAL      | 1.255                             |
            DECIMAL      | 12345678901                       |
            DECIMAL      | (45.10)                           |
            DOUBLE       | 0.10000000000000001               | 0.1
            DOUBLE       | 123456789012345671                |
            DOUBLE       | 12345678901234567.89              |
            DOUBLE       | 1e-999                            |
            DOUBLE       | 1d                                |
            FLOAT        | 16777217                          |
            BOOLEAN      | NO                                | false
            BOOLEAN      | 2                                 |
            DATE         | 4.1.2027                          | 2027-01-04
            DATE         | 2027/01/04 00:00                  | 2027-01-04
            DATE         | 2027-01-04 00:00:01               |
            DATE         | 2027-01-04 00:00:00+02            |
            DATE         | 2027-01-04 or later               |
            DATE         | 04-01-27                          |
            DATE         | 01/02/2027                        |
            DATE         | 0000-01-01                        |
            TIME         | 12:10 AM                          | 00:10:00
            TIME         | 10:00:00 EST                      |
            TIMESTAMP    | 2027-07-01 03:15:00 PM            | 2027-07-01 15:15:00
            TIMESTAMP    | 2027-07-01 15:15:00 AM            |
            TIMESTAMP    | 2027-07-01T03:15:00.1230000Z      | 2027-07-01 03:15:00.123
            TIMESTAMP    | 2027-07-01 03:15:00.1234567       |
            TIMESTAMP    | 2027-07-01 23:30:00 UTC+02:00     |
            TIMESTAMP    | 2027-07-01 23:30:00 Europe/Berlin |
            TIMESTAMP_S  | 2027-07-01 23:30:00.5             |
            TIMESTAMP_NS | 9999-12-31 00:00:00               |
            TIMESTAMPTZ  | 2027-07-01 23:30:00 GMT+2         | 2027-07-01 21:30:00+00
            TIMESTAMPTZ  | 2027-07-01 23:30:00 Europe/Berlin | 2027-07-01 23:30:00 Europe/Berlin
            TIMESTAMPTZ  | 2027-07-01 23:30:00 Europe/Bonn   |
            TIMESTAMPTZ  | 2027-07-01 23:30:00 CST           |
            INTERVAL     | 1 day 03:15:00                    | 1 day 03:15:00
            INTERVAL     | 03:15:00 PM                       |
            """)
    void aDeclaredTypeTakesTheWholeTextOrNothing(Type.Kind kind, String text, String value) {
        Type type = kind == Type.Kind.DECIMAL ? Type.decimal(12, 2) : Type.of(kind);
        assertThat(TextType.of(type, Spelling.PLAIN, true).read(text).map(Exact::text))
                .isEqualTo(Optional.ofNullable(value));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1;-2                                    | BIGINT
            1;34012345000000000017                  | HUGEINT
            1;2.50;0;0.00;1e-05                     | DOUBLE
            123456789012345671;17.0                 | DECIMAL(38,1)
            TRUE;false                              | BOOLEAN
            2027-01-04;05.01.2027                   | DATE
            2027-01-04;2027-01-04 00:00:00          | TIMESTAMP
            2027-01-04 00:00:00.1234567             | TIMESTAMP_NS
            2027-01-04T10:00:00Z                    | TIMESTAMP WITH TIME ZONE
            1E2;100                                 | VARCHAR
            1.23457E+17                             | VARCHAR
            1.1;1.10                                | VARCHAR
            007                                     | VARCHAR
            +4930123                                | VARCHAR
            NO;no                                   | VARCHAR
            T;F                                     | VARCHAR
            1.5;NaN                                 | VARCHAR
            10-2-3                                  | VARCHAR
            123456789012345678901234567890123456789 | VARCHAR
            """)
    void codesStayText(String texts, String type) {
        TypeDetection detection = new TypeDetection(Spelling.PLAIN, TypeDetection.USUAL_TYPES);
        assertThat(detection.typeOf(List.of(texts.split(";"))).sql()).isEqualTo(type.replace(" WITH TIME ZONE", "TZ"));
    }

    @Test
    void numbersInAnySpellingAreExactAndDamagedOnesAreRefused() {
        for (int seed = 0; seed < SEEDS; seed++) {
            Random random = new Random(seed * 7919L);
            List<String> marks =
                    pick(random, List.of(List.of(".", ""), List.of(".", ","), List.of(",", "."), List.of(",", " ")));
            DecimalFormatSymbols symbols = DecimalFormatSymbols.getInstance(Locale.ROOT);
            symbols.setDecimalSeparator(marks.getFirst().charAt(0));
            symbols.setGroupingSeparator((marks.getLast() + "'").charAt(0));
            String whole =
                    marks.getLast().isEmpty() || random.nextBoolean() ? pick(random, List.of("0", "000")) : "#,##0";
            BigInteger cents =
                    new BigInteger(1 + random.nextInt(100), random).multiply(BigInteger.valueOf(random.nextInt(3) - 1));
            String text = new DecimalFormat(whole + pick(random, List.of(".00", ".00000")), symbols)
                    .format(new BigDecimal(cents, 2));
            TextType reader = TextType.of(
                    Type.decimal(cents.bitLength() < 59 ? 18 : 38, 2),
                    new Spelling(
                            symbols.getDecimalSeparator(), marks.getLast(), "", "", DayOrder.UNKNOWN, PointDoubt.NONE),
                    true);
            assertThat(stored(reader, text)).as(text).contains(cents);
            int point = text.indexOf(symbols.getDecimalSeparator());
            String damaged = pick(
                    random,
                    List.of(
                            text + "1",
                            text + " EUR",
                            text + "-",
                            text + "E+9",
                            "(" + text + ")",
                            text.substring(0, point)
                                    + (symbols.getDecimalSeparator() == '.' ? ',' : '.')
                                    + text.substring(point + 1)));
            assertThat(stored(reader, damaged)).as(damaged).isEmpty();
        }
    }

    @Test
    void timesInAnySpellingAreExactAndDamagedOnesAreRefused() {
        List<List<String>> forms = List.of(
                List.of("uuuu-MM-dd HH:mm:ss", ""),
                List.of("uuuu-MM-dd'T'HH:mm:ss.SSS", ""),
                List.of("uuuu/M/d h:mm:ss a", ""),
                List.of("dd.MM.uuuu H:mm:ss", ""),
                List.of("M/d/uuuu hh:mm:ss a", "%m/%d/%Y %I:%M:%S %p"),
                List.of("uuuuMMddHHmmss", "%Y%m%d%H%M%S"),
                List.of("EEE, d MMM uuuu HH:mm:ss", "%a, %-d %b %Y %X"));
        for (int seed = 0; seed < SEEDS; seed++) {
            Random random = new Random(seed * 7919L);
            long second = random.nextLong(-2_000_000_000L, 8_000_000_000L);
            LocalDateTime time = LocalDateTime.ofEpochSecond(second, 0, ZoneOffset.UTC);
            List<String> form = pick(random, forms);
            String text =
                    DateTimeFormatter.ofPattern(form.getFirst(), Locale.ROOT).format(time);
            TextType reader = TextType.of(
                    TIMESTAMP, new Spelling('.', "", "", form.getLast(), DayOrder.UNKNOWN, PointDoubt.NONE), true);
            assertThat(stored(reader, text)).as(text).contains(BigInteger.valueOf(second * 1_000_000));
            String damaged = pick(
                    random,
                    List.of(
                            text
                                    + pick(
                                            random,
                                            List.of(" EST", "+02", " UTC+01:00", " Asia/Tokyo", " approx", ".0000001")),
                            "ca. " + text,
                            DateTimeFormatter.ofPattern(form.getFirst().replace("uuuu", "uu"), Locale.ROOT)
                                    .format(time)));
            assertThat(stored(reader, damaged)).as(damaged).isEmpty();
        }
    }

    /** The quick reading must agree wherever it answers. */
    private static Optional<BigInteger> stored(TextType reader, String text) {
        Optional<BigInteger> stored = reader.read(text).map(Exact::stored);
        long quick = reader.usual(text.getBytes(UTF_8), 0, text.length());
        if (quick != UsualValues.UNUSUAL) {
            assertThat(stored).as(text).contains(BigInteger.valueOf(quick));
        }
        return stored;
    }

    private static <T> T pick(Random random, List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
