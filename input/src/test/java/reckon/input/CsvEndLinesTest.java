package reckon.input;

import static org.assertj.core.api.Assertions.assertThat;
import static reckon.plan.ReckonException.Kind.DATA;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Lines whose values fit their columns. In these files a slash is a line feed. */
class CsvEndLinesTest extends InputFixture {
    @ParameterizedTest
    @CsvSource(
            delimiter = '~',
            value = {
                "who,kg/Total,30/a,10/b,20~2~total of the lines below",
                "id,who,kg/,,30/S1,a,10/S2,b,20~2~total of the lines below",
                "who,kg/a,10/Total,10~3~total of the lines above",
                "kg,who/10,a/20,b/30,Total~4~total",
                "day,who,kg/2027-01-04,a,10/2027-01-04,b,20/2027-01-04,Total,30~4~total",
                "id,who,kg/1,a,10/2,b,20/3,c,5/99,Total,35~5~total",
                "id,who,kg/S1,a,10/S2,b,20/,,30~4~total",
                "id,who,kg,eur/S1,a,10,3/,,10,3~3~total",
                "id,who,kg/S1,a,10/S2,b,20/Total,2,30~4~total",
                "id,who,kg/S1,a,10/S2,b,20/Total depot 7,,30~4~total",
                "id,who,kg/S1,a,10/S2,b,20/S3,c,5/Yhteensä,,35~5~total",
                "id,rate,kg/S1,2,10/S2,4,20/S3,6,5/Total,4,35~5~total",
                "id,who,kg/S1,a,1/S2,a,2/Subtotal,,3/S3,b,4/S4,b,5/S5,b,1/Subtotal,,10~4~total",
                "id,who,kg/S1,a,10/S2,b,20/END,,~4~a note",
                "id,who,kg/S1,a,10/S2,b,20/End of report,,2~4~a note",
                "id,who,kg/S1,a,10/S2,b,20/Average weight,,15~4~a note",
                "id,who,kg/S1,a,10/S2,b,20/Count of orders,,2~4~a note",
                "id,who,kg/S1,a,10/S2,b,20/Total,,99~4~total",
                "id,who,kg/S1,a,10/S2,b,20/TRAILER,2,30~4~total",
                "who;kg/a;10,5/b;1.020,25/Summe;1.030,75~4~total",
                "who,kg/a,$10/b,$20/Total,$30~4~total",
                "who,kg/a,10/b,20//Exported by Ann,~5~a note",
                "depot,who,kg/Kiel,A,10/Kiel,B,20/Kiel,,30/Ulm,C,5/Ulm,D,6/Ulm,,11/,,41~7~total",
                "who,city,kg/a,Kiel,10/b,Ulm,20/c,Ulm,5/Total,,99~5~total",
                "who/Acme/Beta//(2 rows affected)~5~count of rows",
                "depot,who,kg/Kiel,A,10/Kiel,B,20/Kiel,NULL,30/Ulm,C,5/Ulm,D,6/Ulm,NULL,11/NULL,NULL,41~7~total",
                "who,kg/a,10/b,20/,30~4~total",
                "n,who,kg/1,a,10/2,b,25/3,c,30/4,d,40/5,,105~6~total",
                "id,who,kg/S1,a,10/S2,b,20/End of transmission,,2~4~a note",
                "id,who,kg/S1,a,10/S2,b,20/End of month,,30~4~a note",
                "id,who,kg/S1,a,10/S2,b,20/End of statement Acme Ltd,,30~4~a note",
                "id,who,kg/S1,Acme Ltd,10/Subtotal Acme Ltd,,10~3~total",
                "id,ward,kg/S1,Anatomy,10/Subtotal Anatomy,,10~3~total",
                "id,who,kg/S1,a,10/S2,b,20/Records exported,,2~4~a note",
                "who,x,kg/Acme,a,10/Beta,b,20/Grand total incl. VAT,,35.7~4~total",
                "who,x,kg/a,x,1/b,x,2/c,x,3/,,6/d,y,7/e,y,3/f,y,4/,,14~5~total",
                "depot,who,kg/Kiel,A,10/Kiel,B,20/Kiel,,30/Ulm,C,2/Ulm,E,3/Ulm,D,6/Ulm,,11~8~total",
                "who,city/Acme,Kiel//depot,manager/North,Ann~4~second table",
                "Who,Kg/Acme,1/Beta,2/,/Who,Manager/Acme,Ann~5~second table",
                "Id,City/S1,Kiel/S2,Ulm///Depot,Manager/North,Ann~6~second table",
                "id,who/--,-----/S1,a~2~dashes",
                "id,who/S1,a/=====,~3~dashes",
                "id,kg,cost/,kg,EUR/S1,5,6/S2,7,8~2~units",
                "id,kg,cost/Sendung,Gewicht,Betrag/S1,5,6/S2,7,8~2~units",
                "id,who,kg/S1,a,10/S2,b,20/,,/Exported on 4 January,,~5~a note",
                "id,who,kg/Depot Kiel,,/S1,a,10/S2,b,20~2~a note"
            })
    void whatAReportAddsIsRefused(String text, int line, String kind) throws Exception {
        input.write("a.csv", text.replace('/', '\n'));
        assertFails(DATA, () -> input.scan(input.pin("a.csv")), "a.csv: line " + line, kind);
        assertFails(DATA, () -> input.scan(input.pin("a.csv", "all_varchar", "true")), "a.csv: line " + line, kind);
        assertThat(input.scan(input.pin("a.csv", "all_varchar", "true", "only_records", "true")))
                .hasSize((int) Stream.of(text.split("/"))
                        .skip(1)
                        .filter(row -> !row.matches(",*"))
                        .count());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "who,n,kg/Shell,1,5/Total,1,7",
                "who,kg/Shell,5/Total Logistics,5",
                "who,kg/Shell,10/Aral,20/Total Logistics,30",
                "who,kg/Total,7/Shell,5/Total,5/Aral,9",
                "id,who,kg/1,Shell,10/2,Aral,20/3,Total,30",
                "id,who,kg/S1,Shell,5/S2,Total,5",
                "id,who,kg/S1,a,1/S2,b,2/S3,,3",
                "id,who,kg/S1,,1/S2,,2/S3,,3/S4,,6",
                "id,who,n,kg/S1,a,1,5/S2,b,1,6/S3,c,1,7/S4,Total,3,9",
                "id,kg/C1,5/C2,6/ALL,7",
                "unit,day,kg/T-12,2027-01-10,1.5/T-14,2027-01-11,2.5/trailer,2027-01-12,13.2",
                "who,note,kg/Acme,x,10/Beta,y,20/Gamma,z,7/Total,,5",
                "id,scope,kg/1,all,5/2,all,5",
                "who,city,kg/Acme,Kiel,5/Beta,Ulm,6/Big Corp,,",
                "id,who,kg/S1,a,5/S2,b,6/UNKNOWN,,",
                "who,kg,eur/Acme,none,none/Beta,1,2/Gamma,3,4",
                "id,who/S1,-/-,-",
                "id,who,eur/S1,a,19.99/S2,b,19.99/S3,,39.98",
                "who,kg/a,10/,5/b,20/,7",
                "who,kg/a,10/b,20/,31",
                "id,who,kg/S1,a,10/S2,b,20/End of month adjustment,,5",
                "id,who,kg/S1,a,10/S2,b,20/Trailer rental,,5",
                "id,who,kg/Records fee,,5/S1,a,10/S2,b,20"
            })
    void aRecordThatResemblesItIsARow(String text) throws Exception {
        input.write("a.csv", text.replace('/', '\n'));
        assertThat(input.scan(input.pin("a.csv"))).hasSize(text.split("/").length - 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"Total,,450000", ",,450000"})
    void aTotalIsFoundAboveManyRecords(String totals) throws Exception {
        input.write("a.csv", "id,note,kg\n" + totals + "\n" + "S1,x,5\n".repeat(90_000));
        assertFails(DATA, () -> input.scan(input.pin("a.csv"), "kg"), "a.csv: line 2", "is the total");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Subtotal,,7",
                "Subtotal North,,7",
                "Subtotal depot 7,,7",
                "Subtotal Kiel,,450000",
                "Total,,450000",
                "Kiel Total,,450000",
                ",Summe,450000",
                ",,450000",
                "Итого,,450000"
            })
    void aTotalIsFoundBetweenManyRecords(String totals) throws Exception {
        input.write("a.csv", "id,note,kg\n" + "S1,x,5\n".repeat(90_000) + totals + "\n" + "S2,y,6\n".repeat(90_000));
        assertFails(DATA, () -> input.scan(input.pin("a.csv"), "kg"), "a.csv: line 90002", "is the total");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Total,,5",
                "S3,Total,5",
                ",,5",
                "Subtotal Ltd,x,5",
                "Subtotal gastrectomy,,900",
                "Grand Total Ltd,,9"
            })
    void aRecordThatResemblesOneThereIsARow(String record) throws Exception {
        input.write(
                "a.csv",
                "id,note,kg\n" + ("S1,x,5\nS2,y,6\nS4,z,7\n" + record + "\n").repeat(50) + "S2,y,6\n".repeat(9));
        assertThat(input.scan(input.pin("a.csv"), "kg")).hasSize(209);
    }

    @ParameterizedTest
    @ValueSource(strings = {"C1,P,x,2/C2,,,1/,,,2", "C1,,,1/C2,,,1/C3,,,1/,,,3"})
    void aRecordWithoutItsTextsThatIsTheSumOfAFewIsARow(String start) throws Exception {
        input.write("a.csv", "who,promo,note,parcels\n" + start.replace('/', '\n') + "\n" + "C9,P,x,6\n".repeat(20));
        assertThat(input.scan(input.pin("a.csv"), "parcels")).hasSize(20 + start.split("/").length);
    }

    @ParameterizedTest
    @ValueSource(ints = {32_766, 32_767, 32_768, 32_769})
    void theLastRecordsAreExaminedWhereverAWindowEnds(int records) throws Exception {
        input.write("a.csv", "id,note,kg\n" + "S1,x,5\n".repeat(records) + "Average,,5\nS2,y,5\n");
        assertFails(DATA, () -> input.scan(input.pin("a.csv")), "Average");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "who,city/Acme,Kiel//Beta,Ulm/Gamma,Bonn",
                "who,city//Acme,Kiel//Beta,Ulm//gamma,bonn",
                "id,city/S1,Kiel//S2,ulm/S3,Bonn",
                "who,zone//DHL,north//acme,south//beta,west"
            })
    void aBlankLineBetweenRecordsStartsNoTable(String text) throws Exception {
        input.write("a.csv", text.replace('/', '\n'));
        assertThat(input.scan(input.pin("a.csv"))).hasSize(3);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"Who,City/Acme,Kiel//Depot,Manager/North,Ann", "Who,Zone/DHL,North/UPS,North//Hermes,South"})
    void wordsInTheHeadersStyleBelowABlankLineNeedADeclaration(String text) throws Exception {
        input.write("a.csv", text.replace('/', '\n'));
        assertFails(DATA, () -> input.scan(input.pin("a.csv")), "second table");
        assertThat(input.scan(input.pin("a.csv", "only_records", "true"))).hasSize(3);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '~', textBlock = """
            S1,Total Oil,5 ~ 600
            S1,Sommer KG,5 ~ 10001
            ,,5            ~ 10001
            Total Oil,,5   ~ 600
            """)
    void noNumberOfLookAlikesHidesATotal(String record, int times) throws Exception {
        String above = "id,note,kg\n" + "S0,x,7\n".repeat(20) + (record + "\nS2,y,6\n").repeat(times);
        String below = "S2,y,6\n".repeat(20);
        input.write("a.csv", above + below);
        assertThat(input.scan(input.pin("a.csv"), "kg").size()).isEqualTo(40 + 2 * times);
        input.write("a.csv", above + "Total,," + (140 + 11 * times) + "\n" + below);
        assertFails(DATA, () -> input.scan(input.pin("a.csv"), "kg"), "is the total");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Total Oil", "Total", "Total Kiel"})
    void aCustomerWhoseRecordsWereNoSumsMayMeetOne(String label) throws Exception {
        String group = "a,x,1\nb,x,2\nc,x,4\n";
        String below = "d,y,6\n".repeat(20);
        input.write("a.csv", "who,note,kg\n" + (group + "Total Oil,,5\n").repeat(50) + group + label + ",,7\n" + below);
        if (label.equals("Total Oil")) {
            assertThat(input.scan(input.pin("a.csv"), "kg")).hasSize(224);
        } else {
            assertFails(DATA, () -> input.scan(input.pin("a.csv"), "kg"), "line 205", "is the total");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "who,kg/a,100/b,-99/c,5/Total,%d/@",
                "who,kg/a,100/b,-99/c,5/Total Kiel,%d/@",
                "who,kg/a,100/Total Oil,50/Total Oil,-50/b,-99/c,5/Summe,%d/@",
                "who,kg/a,100/b,-99/c,5/Total,%d",
                "who,kg/Total,%d/a,100/b,-99/c,5"
            })
    void creditsHideNoTotal(String lines) throws Exception {
        String file = lines.replace("@", "d,7/".repeat(20)).replace('/', '\n');
        input.write("a.csv", file.formatted(6));
        assertFails(DATA, () -> input.scan(input.pin("a.csv"), "kg"), "is the total");
        input.write("a.csv", file.formatted(8));
        assertThat(input.scan(input.pin("a.csv"), "kg"))
                .hasSize((int) file.lines().count() - 1);
    }

    @Test
    void aKindOfRecordCalledTotalMayMeetASumAmongCredits() throws Exception {
        String group = "a,100\nb,-100\ntotal,1\n";
        input.write(
                "a.csv",
                "kind,kg\n" + "c,50\n".repeat(9) + group.repeat(50) + "c,-495\ntotal,5\n" + "d,7\n".repeat(20));
        assertThat(input.scan(input.pin("a.csv"), "kg")).hasSize(181);
    }

    @ParameterizedTest
    @ValueSource(strings = {"Total", "SUM", "\"Sum\"", "Ergebnis", "Итого", "合計"})
    void aLabelIsFoundAnywhereInItsLine(String label) throws Exception {
        String file = "depot,who,kg/@,a,10/@,b,20/@,c,35/@," + label + ",%d/" + "@,d,7/".repeat(20);
        for (int length = 60; length < 68; length++) {
            String lines = file.replace("@", "x".repeat(length)).replace('/', '\n');
            input.write("a.csv", lines.formatted(65));
            assertFails(DATA, () -> input.scan(input.pin("a.csv"), "kg"), "is the total");
            input.write("a.csv", lines.formatted(60));
            assertThat(input.scan(input.pin("a.csv"), "kg")).hasSize(24);
        }
    }

    @Test
    void linesThatAreTooManyToCheckAreRefused() throws Exception {
        input.write(
                "a.csv",
                "who,note,kg,cents\n" + "a,x,1,7\nb,x,2,7\nTotal Oil,,3,5\n".repeat(600) + "c,y,1,7\n".repeat(9));
        assertFails(DATA, () -> input.scan(input.pin("a.csv"), "kg"), "too many to check", "only_records");
        assertThat(input.scan(input.pin("a.csv", "only_records", "true"), "kg").size())
                .isEqualTo(1809);
    }
}
