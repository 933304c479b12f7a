package reckon.input;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static org.assertj.core.api.Assertions.assertThat;
import static reckon.plan.ReckonException.Kind.DATA;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reckon.plan.ReckonException;

/** In these files a slash is a line feed, a caret a carriage return and an at sign a byte-order mark. */
class CsvHeadersTest extends InputFixture {
    @ParameterizedTest
    @CsvSource(
            delimiter = '~',
            quoteCharacter = '`',
            value = {
                "7,c/8,x/~columns={a: 'INT', b: 'TEXT'}~7, c/8, x",
                "a,b,/x,y,/~filename=false~x, y, NULL",
                "x,b/y,z/~columns={a: 'TEXT', b: 'TEXT'}&header=false~x, b/y, z",
                "x,y/p,q/~columns={a: 'TEXT', b: 'TEXT'}&header=false&skip=1~p, q",
                "Depot 7,/a,b/x,y/~columns={a: 'TEXT', b: 'TEXT'}~x, y",
                "Depot^7/a,b/1,2/3,4/~skip=2~1, 2/3, 4",
                "@x,1/@y,2/~columns={a: 'TEXT', b: 'INT'}~x, 1/y, 2",
                "@@a,b\u00a0/1,x/\u001a~columns={a: 'INT', b: 'TEXT'}~1, x",
                "x,1e-05 /y,€5/~all_varchar=true~x, 1e-05 /y, €5",
                "a;b/x;1.000/y;980/~types={b: 'INT'}&decimal_separator='.'~x, 1/y, 980",
                "a;b/x;1.250/y;980.000/~types={b: 'DECIMAL(9,3)'}~x, 1250/y, 980000",
                "x,2026/y,2025/~filename=false~x, 2026/y, 2025",
                "a/a/x/~filename=false~a/x",
                "a;b/x;1.250/y;980/z;0.5/~types={b: 'DECIMAL(9,3)'}~x, 1250/y, 980000/z, 500",
                "a,b/x,1.000/~types={b: 'INT'}&decimal_separator='.'~x, 1",
                "a,b/x,1.250/~thousands='.'&decimal_separator=','&delim=','~x, 1250",
                "a;b/x;1.250/~thousands='.'&decimal_separator=','~x, 1250",
                "a/1.250/~thousands='.'&decimal_separator=','~1250",
                "sep=;/a;b/x;y/~filename=false~x, y",
                "\"a, b\",c/x, y/~filename=false~x,  y",
                "a  | b/x  | \" y\" /~filename=false~x,  y",
                "a,b/,/ , /\"\",\"\"/,,,/x,y~filename=false~x, y",
                "id,,/1,x,y/2,p,q/~all_varchar=true~1, x, y/2, p, q",
                "id,,/x,y,z/~types={id: 'TEXT'}~x, y, z",
                "id,,/x,y,z/~header=true~x, y, z",
                "Depot 7,,/a,b,c/x,y,z/~types={a: 'TEXT'}~x, y, z",
                "Depot 7,,/,,/a,b,c/x,y,z/~filename=false~x, y, z",
                "Depot 7//a,b/x,y/~skip=1~x, y",
                "Depot 7//a,b/x,y/~skip=1&strict_mode=true~x, y",
                "# checked/a,b,c/x,y,z/~comment='#'~x, y, z",
                "@# checked/a,b/x,y/~comment='#'~x, y",
                "Depot 7/a;b/1,5;2,5/3,5;4,5/~all_varchar=true~1,5, 2,5/3,5, 4,5",
                "Depot 7^a,b^x,y^~skip=1~x, y",
                "a,b^^/x,y^^/~filename=false~x, y",
                "/a/x//\"\"/y/~filename=false~x/NULL/y"
            })
    void everyRecordIsARowAndNoOtherLine(String text, String options, String rows) throws Exception {
        assertThat(read(text, options)).containsExactly(rows.split("/"));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '~',
            quoteCharacter = '`',
            value = {
                "x,b/y,z/~columns={a: 'TEXT', b: 'TEXT'}~a header or a record",
                "NA,b/1,z/~columns={a: 'INT', b: 'TEXT'}&nullstr='NA'~a header or a record",
                "Depot 7/a,b/x,y/~filename=false~a title or a header",
                "Depot 7,,/a,b,c/1,2,3/~filename=false~a title or a header",
                "No,Amount/x,2/y,3/~columns={a: 'TEXT', b: 'TEXT'}~a header or a record",
                "id,,/x,y,z/p,q,r/~filename=false~a title or a header",
                "Depot 7/a,b^1,2/3,4/~skip=1~carriage return",
                "id,,/x,y,z/1,2,3/~filename=false~a title or a header",
                "7,b/8,x/~columns={a: 'INT', b: 'TEXT'}~a header or a record",
                "id,2026/x,5/y,7/~filename=false~a header or a record",
                "id,2027-01,2027-02/x,5,6/~filename=false~a header or a record",
                "S1,Acme/S2,Beta/~filename=false~a header or a record",
                "Acme,Kiel/Beta,Kiel/~filename=false~a header or a record",
                "id/x/id/y/~filename=false~line 3: it repeats the header",
                ",0/0,10/1,30/~filename=false~a header or a record",
                "a;b/x;1.000/y;2.000/~types={b: 'INT'}~thousands or decimals",
                "a;b/x;1.250/y;2.000/~filename=false~thousands or decimals",
                "a\tb/x\t1.000/y\t2.000/~types={b: 'INT'}~thousands or decimals",
                "a\tb/x\t1.000/y\t980/~filename=false~thousands or decimals",
                "kg,eur/1.250,\"3,50\"/980,\"4,75\"/~filename=false~thousands or decimals",
                "a;b/x;1.250/y;980/z;0.5/~types={b: 'DECIMAL(9,2)'}~thousands or decimals",
                "a,b/x,1.000/~types={b: 'INT'}~thousands or decimals",
                "kg/980/1.000/~types={kg: 'INT'}~thousands or decimals",
                "a,b/x,1.250/~thousands='.'&decimal_separator=','~give delim",
                "a;b/x;1,250/~thousands=','~give delim",
                "1,none/2,3/~filename=false~a header or a record",
                "id,weight/8,5/~columns={id: 'INT', amount: 'INT'}~amount",
                "x,y/1,2/~columns={a: 'INT', b: 'INT'}&header=true~none of the columns a, b",
                "Depot 7, Kiel/a,b/x,y/~columns={a: 'TEXT', b: 'TEXT'}~line 2: 'a,b' is the header",
                "a,b/x,y/@a,b/p,q/~filename=false~line 3: it repeats the header",
                "id,kg/x,y/\"KG\",Id/p,q/~filename=false~line 3: it repeats the header",
                "a;b/x;1.250/y;980/~types={b: 'DECIMAL(9,2)'}~thousands or decimals",
                "a;b/0.5;1.250/1;980/~types={a: 'TEXT', b: 'DECIMAL(9,2)'}~thousands or decimals",
                "a;b/1,5;1.250/~filename=false~thousands or decimals",
                "a,b/x,1/y,2/~columns={a: 'TEXT', b: 'INT'}&skip=2~line 2: 'x,1' stands below the header",
                "x,1/y,2/~names=['a', 'b']&header=true~looks like a record",
                "a,b,a/1,2,3/~types={a: 'INT'}~twice",
                "<html>/<body>Not found/~filename=false~HTML",
                "Error 503/~filename=false~all that it has",
                "id,amo~filename=false~cut short",
                "Error 503/~columns={a: 'INT', b: 'INT'}&store_rejects=true~nor a line of 2 fields",
                "@/~filename=false~neither a header nor a record",
                "a,b^1,2^3,4,5^6,7^~filename=false~3,4,5"
            })
    void aFirstLineThatMayHideARecordIsRefused(String text, String options, String cause) {
        assertFails(DATA, () -> read(text, options), "a.csv", cause);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "\n",
                "id,amo",
                "id",
                "id\n",
                "id,amount,no",
                "Error 503, try again\n",
                "Error\nTry again\n",
                "\0\0\0"
            })
    void aFileThatIsNoDataIsNoEmptyDepot(String text) throws Exception {
        input.write("a.csv", "id,amount\nx,y\n");
        input.write("b.csv", text);
        assertFails(DATA, () -> input.scan(input.pin("*.csv")), "b.csv");
        assertFails(
                DATA,
                () -> input.scan(input.pin("*.csv", "columns", "{id: 'TEXT', amount: 'TEXT'}", "null_padding", "true")),
                "b.csv");
        assertFails(DATA, () -> input.scan(input.pin("*.csv", "names", "['p', 'q']", "header", "true")), "b.csv");
    }

    @Test
    void aRecordIsFoundBelowAnyNumberOfBlankLines() throws Exception {
        assertThat(read("a,b" + "/".repeat(2_000_000) + "x,y", "filename=false"))
                .containsExactly("x, y");
    }

    @Test
    void linesAreCountedAlikeInUtf16() throws Exception {
        input.write("a.csv", "\ufeff# checked\r\nDepot 7\r\n\r\na,b\r\n1,Köln\r\n".getBytes(UTF_16LE));
        assertThat(input.scan(input.pin("a.csv", "encoding", "'utf-16'", "comment", "'#'")))
                .containsExactly("1, Köln");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void randomFilesGiveTheirRowsOrAnErrorThatNamesOne(boolean doubtful) throws Exception {
        int cases = Integer.getInteger("csv.cases", 150);
        int refused = 0;
        for (int seed = 0; seed < cases; seed++) {
            RandomCsv csv = new RandomCsv(seed, doubtful);
            try {
                assertThat(csv.readBy(input, "s" + seed))
                        .as("seed %d: %s %s", seed, csv.options, csv.texts)
                        .isEqualTo(csv.rows);
            } catch (ReckonException e) {
                assertThat(e).hasMessageContaining(".csv");
                boolean byRule = e.toString().matches("(?s).*(must have its header|a title or a header).*");
                refused += doubtful && byRule ? 0 : 1;
            }
        }
        assertThat(refused).isLessThan(cases / 6);
    }

    private List<String> read(String text, String options) throws IOException {
        input.write("a.csv", text.replace('/', '\n').replace('^', '\r').replace('@', '\ufeff'));
        return input.scan(input.pin("a.csv", options.split("[&=]")));
    }
}
