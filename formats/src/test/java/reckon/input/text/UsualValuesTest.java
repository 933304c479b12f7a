package reckon.input.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.MathContext;
import java.time.LocalDate;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import reckon.plan.Type;

class UsualValuesTest {
    @Test
    void readsEveryDay() {
        for (LocalDate day = LocalDate.of(1, 1, 1); day.getYear() < 10_000; day = day.plusDays(1)) {
            long read = UsualValues.date(day.toString().getBytes(UTF_8), 0, 10);
            if (read != day.toEpochDay()) {
                assertThat(read).as("%s", day).isEqualTo(day.toEpochDay());
            }
        }
    }

    @Test
    void readsADoubleInFullAsJavaDoesAndOnlyIfItFits() {
        TextType type = TextType.of(Type.DOUBLE, Spelling.PLAIN, true);
        Random random = new Random(62);
        int answers = 0;
        for (int round = 0; round < 60_000; round++) {
            double near = Math.scalb(round % 4 == 0 ? 1 : 1 + random.nextDouble(), random.nextInt(-3, 60));
            BigDecimal digits = new BigDecimal(near).round(new MathContext(random.nextInt(16, 19)));
            String field = digits.add(digits.ulp().multiply(BigDecimal.valueOf(round % 3 - 1)))
                    .toPlainString();
            long quick = type.usual(field.getBytes(UTF_8), 0, field.length());
            if (quick != UsualValues.UNUSUAL) {
                assertThat(Double.longBitsToDouble(quick)).as(field).isEqualTo(Double.parseDouble(field));
                assertThat(type.read(field)).as(field).isPresent();
                answers++;
            }
        }
        assertThat(answers).isGreaterThan(20_000);
    }

    @ParameterizedTest
    @EnumSource(PointDoubt.class)
    void millisecondsAreNoThousands(PointDoubt doubt) {
        byte[] text = "1970-01-01 00:00:02.386".getBytes(UTF_8);
        TextType type = TextType.of(Type.of(Type.Kind.TIMESTAMP), Spelling.PLAIN.with(DayOrder.UNKNOWN, doubt), false);
        assertThat(type.usual(text, 0, text.length)).isEqualTo(2_386_000);
    }

    @ParameterizedTest
    @CsvSource({
        "BIGINT, -123456789012345678",
        "INTEGER, 987654321",
        "SMALLINT, 10",
        "DECIMAL, 123456789.123456789",
        "DECIMAL, -0.5",
        "DOUBLE, 1234567.89012345",
        "DOUBLE, -0.30000000000000004",
        "DOUBLE, 9007199254740992",
        "DATE, 2028-02-29",
        "TIMESTAMP, 2100-02-28 23:59:59.123456",
        "TIMESTAMP, 0001-12-31T00:00:00"
    })
    void answersOnlyAsTheGrammarDoesWhateverStandsAround(Type.Kind kind, String good) {
        TextType type =
                TextType.of(kind == Type.Kind.DECIMAL ? Type.decimal(18, 9) : Type.of(kind), Spelling.PLAIN, false);
        Random random = new Random(good.hashCode());
        int answers = 0;
        for (int round = 0; round < 20_000; round++) {
            String before = "9.".substring(random.nextInt(3));
            byte[] text = (before + good + "1.34567890".substring(random.nextInt(11))).getBytes(UTF_8);
            int start = before.length();
            int end = start + (random.nextBoolean() ? good.length() : random.nextInt(good.length()));
            for (int changes = random.nextInt(3); changes > 0; changes--) {
                int letter = random.nextInt(4) == 0 ? random.nextInt(256) : '+' + random.nextInt(18);
                text[random.nextInt(text.length)] = (byte) letter;
            }
            long quick = type.usual(text, start, end);
            if (quick != UsualValues.UNUSUAL) {
                String field = new String(text, start, end - start, UTF_8);
                assertThat(type.read(field).map(Exact::stored).map(Number::longValue))
                        .as(field)
                        .contains(quick);
                answers++;
            }
        }
        assertThat(answers).isGreaterThan(3000);
    }
}
