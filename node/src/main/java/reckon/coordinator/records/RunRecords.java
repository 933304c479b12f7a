package reckon.coordinator.records;

import java.io.InputStream;
import java.util.Optional;
import java.util.function.Function;
import reckon.ledger.Run;
import reckon.plan.ReckonException;
import reckon.plan.night.InputRecord;
import reckon.plan.night.Night;
import reckon.plan.night.RunAccount;
import reckon.warehouse.Records;
import reckon.warehouse.TrialOutput;
import reckon.warehouse.Warehouse;

/** What was recorded of a run or a trial that has ended. A record is empty if the run has none. Its methods block. */
public record RunRecords(Warehouse warehouse, String warehouseAddress, Run run) {
    public Optional<RunAccount> account() {
        return read(Night::account, TrialOutput.ACCOUNT).map(RunAccount::decode);
    }

    public Optional<InputRecord> input() {
        return read(Night::input, TrialOutput.INPUT).map(InputRecord::decode);
    }

    private Optional<byte[]> read(Function<Night, String> inWarehouse, String ofTrial) {
        if (run.state() == Run.State.TRIED) {
            return TrialOutput.of(warehouseAddress, run.id()).read(ofTrial);
        }
        Records records = warehouse.records();
        return Optional.ofNullable(run.profile().night())
                .map(inWarehouse)
                .filter(name -> !name.isEmpty())
                .map(name -> records.parse(name, InputStream::readAllBytes)
                        .orElseThrow(() -> new ReckonException(
                                ReckonException.Kind.DATA,
                                "The warehouse has lost " + records.locationOf(name) + ". Restore it from a backup.")));
    }
}
