package reckon.acceptance.nights;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import reckon.acceptance.cluster.RunningCluster;

@ExtendWith(Office.Opener.class)
class ColumnOrderTest {
    private final Office office;

    ColumnOrderTest(Office office) {
        this.office = office;
    }

    @Test
    void publishedColumnsKeepTheFirstNightsOrderAfterAnEditIsTakenBack() {
        List<String> orders = List.of("100 AS net, 19 AS tax", "19 AS tax, 100 AS net", "100 AS net, 19 AS tax");
        for (int night = 0; night < orders.size(); night++) {
            office.publish(
                    "night-" + night,
                    "CREATE TABLE swapped AS SELECT " + orders.get(night) + ", " + night + " AS night");
        }
        String sums = """
                CREATE TABLE total AS SELECT sum(net)::INT
                FROM (FROM read_parquet('published/$own-night-*/swapped/*.parquet') UNION ALL SELECT 100, 19, 3)""";
        assertThat(RunningCluster.table(office.publish("month", sums), "total")).containsExactly("400");
    }

    @Test
    void declaredColumnsKeepTheirPlacesAfterTheFirstNight() {
        String night = """
                CREATE TABLE lines AS SELECT 19 AS tax, 100 AS net, %1$d AS night;
                CREATE TABLE total AS SELECT sum(net)::INT, sum(tax)::INT FROM (
                    FROM read_parquet('published/$own-*/lines/*.parquet', columns = {Net: 'INT', tax: 'INT', night: 'INT'})
                    UNION ALL SELECT 100, 19, %1$d)""";
        assertThat(RunningCluster.table(office.publish("first", night.formatted(1)), "total"))
                .containsExactly("100,19");
        assertThat(RunningCluster.table(office.publish("second", night.formatted(2)), "total"))
                .containsExactly("200,38");
        String partly = """
                CREATE TABLE copy AS FROM read_parquet('published/$own-first/lines/*.parquet', columns = {net: 'INT'})""";
        assertThat(RunningCluster.table(office.publish("partly", partly), "copy"))
                .containsExactly("19,100,1");
    }

    @Test
    void aBareNullIsReadAsItsReaderDeclares() {
        office.publish(
                "night-1",
                "CREATE TABLE lines AS SELECT NULL AS code, NULL AS fee, NULL AS due, NULL AS paid, NULL AS tags, {zip: NULL} AS place, 5 AS pieces");
        String report = """
                CREATE TABLE shown AS SELECT concat_ws(' ', coalesce(code, '0040'), coalesce(fee, '1.50'), coalesce(due, '2027-01-04'),
                    coalesce(paid, 'yes'), coalesce(tags[1], '01'), coalesce(place.zip, '01067'), typeof(pieces))
                FROM read_parquet('published/$own-night-*/lines/*.parquet', columns = {code: 'VARCHAR', fee: 'DECIMAL(9,2)', due: 'DATE',
                    paid: 'BOOLEAN', tags: 'VARCHAR[]', place: 'STRUCT(zip VARCHAR)', pieces: 'BIGINT'})""";
        String defaults = "0040 1.50 2027-01-04 true 01 01067 INTEGER";
        assertThat(RunningCluster.table(office.publish("first", report), "shown"))
                .containsExactly(defaults);
        office.publish("night-2", """
                CREATE TABLE lines AS SELECT '007' AS code, 2.25::DECIMAL(9,2) AS fee, DATE '2027-02-02' AS due, false AS paid,
                    ['02'] AS tags, {zip: '04109'} AS place, 6 AS pieces""");
        assertThat(RunningCluster.table(office.publish("second", report), "shown"))
                .containsExactlyInAnyOrder(defaults, "007 2.25 2027-02-02 false 02 04109 INTEGER");
    }

    @Test
    void olderIntegersAreKeptBesideANightOfNulls() {
        office.publish(
                "night-1", "CREATE TABLE lines AS SELECT unnest([9, 10]) AS pieces, 700 AS fee, {fee: 700} AS extra");
        office.publish("night-2", "CREATE TABLE lines AS SELECT NULL AS pieces, NULL AS fee, {fee: NULL} AS extra");
        office.publish("night-3", "CREATE TABLE lines AS SELECT NULL AS pieces, 1.5 AS fee, {fee: 1.5} AS extra");
        String report = """
                CREATE TABLE shown AS SELECT concat_ws(' ', max(pieces), max(fee), max(extra.fee))
                FROM read_parquet('published/$own-night-*/lines/*.parquet',
                    columns = {pieces: 'VARCHAR', fee: 'DECIMAL(18,2)', extra: 'STRUCT(fee DECIMAL(18,2))'})""";
        assertThat(RunningCluster.table(office.publish("report", report), "shown"))
                .containsExactly("10 700.0 700.0");
    }

    @Test
    void aDeclaredColumnIsThereBeforeAnyNightHasIt() {
        office.publish("first", "CREATE TABLE lines AS SELECT 9 AS amount");
        String night = """
                CREATE VIEW earlier AS FROM read_parquet('published/$own-*/lines/*.parquet', union_by_name = true,
                    columns = {fee: 'BIGINT', amount: 'INT'});
                CREATE TABLE lines AS SELECT fee, 25 AS amount FROM range(7, %d) fees(fee)
                WHERE NOT EXISTS (FROM earlier WHERE fee = fees.fee);
                CREATE TABLE total AS SELECT sum(second)::INT FROM earlier placed(first, second)""";
        var second = office.publish("second", night.formatted(9));
        assertThat(RunningCluster.table(second, "lines")).containsExactly("7,25", "8,25");
        assertThat(RunningCluster.table(second, "total")).containsExactly("9");
        assertThat(RunningCluster.table(office.publish("third", night.formatted(10)), "lines"))
                .containsExactly("9,25");
    }
}
