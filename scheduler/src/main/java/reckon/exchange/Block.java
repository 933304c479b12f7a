package reckon.exchange;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reckon.protocol.PeerMessage.Errand;
import reckon.protocol.PeerMessage.Piece;
import reckon.protocol.Result;
import reckon.protocol.RunShape.Peer;

/** All of one attempt's rows for one partition. Its pages are freed when the last user has released it. */
final class Block {
    final int edge;
    final int producer;
    final int partition;
    final long attempt;
    /** Of all that the attempt sent on this edge. */
    final long digest;

    final List<Page> pages;
    final long bytes;
    final long checksum;
    /** It came over the network, and no finished task has counted it yet. */
    boolean uncounted;

    /** The first home that acknowledged it, which need not be sent it again after an absence. */
    @Nullable
    Peer firstTaker;

    private int users = 1;
    /** The block whose pages it borrows. */
    private @Nullable Block lender;

    Block(int edge, int producer, int partition, long attempt, long digest, List<Page> pages) {
        this.edge = edge;
        this.producer = producer;
        this.partition = partition;
        this.attempt = attempt;
        this.digest = digest;
        this.pages = pages.size() == 1 ? List.of(pages.getFirst()) : List.copyOf(pages);
        long size = 0;
        long sum = 0;
        for (int index = 0; index < pages.size(); index++) {
            size += pages.get(index).bytes();
            sum += Result.term(index, pages.get(index).checksum());
        }
        this.bytes = size;
        this.checksum = sum;
    }

    static List<Page> pagesOf(Stream<Block> blocks) {
        return blocks.flatMap(block -> block.pages.stream()).toList();
    }

    Piece piece(Errand errand, int firstPage, int pageCount) {
        return new Piece(
                errand,
                edge,
                producer,
                partition,
                attempt,
                digest,
                pages.size(),
                bytes,
                checksum,
                firstPage,
                pageCount);
    }

    Block retain() {
        users++;
        return this;
    }

    void release() {
        if (--users == 0) {
            if (lender == null) {
                pages.forEach(Page::free);
            } else {
                lender.release();
            }
        }
    }

    /** The same pages under the id that another plan has for their edge. */
    Block on(int otherEdge) {
        var block = new Block(otherEdge, producer, partition, attempt, digest, pages);
        block.lender = retain();
        return block;
    }

    void cool() {
        pages.forEach(Page::cool);
    }

    boolean isDamaged() {
        return pages.stream().anyMatch(Page::isDamaged);
    }
}
