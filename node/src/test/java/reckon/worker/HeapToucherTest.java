package reckon.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class HeapToucherTest {
    private static final String INFO =
            "garbage-first heap   total reserved 20414464K, committed %dK, used 8615009K [0x0000000322000000, 0x0000000800000000)";

    @Test
    void onlyAHeapThatIsCommittedWholeIsTouched() {
        assertThat(HeapToucher.rangeIn(INFO.formatted(20414464)).map(MemorySegment::byteSize))
                .contains(20414464L << 10);
        assertThat(HeapToucher.rangeIn(INFO.formatted(4194304))).isEmpty();
        assertThat(HeapToucher.rangeIn("ZHeap used 18M, capacity 512M")).isEmpty();
    }

    @Test
    void touchingStaysWithinTheHeapAndChangesNothing() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment heap = arena.allocate(29 << 20, 8).fill((byte) 7);
            HeapToucher.touch(heap, new AtomicLong());
            assertThat(heap.mismatch(arena.allocate(heap.byteSize()).fill((byte) 7)))
                    .isEqualTo(-1);
        }
    }
}
