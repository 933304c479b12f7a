package reckon.acceptance.known;

import static org.assertj.core.api.Assertions.fail;

/**
 * Marks the assertions that an open bug breaks. The rest of the test sets the scene and must pass, so that a test which
 * no longer reaches its bug is not taken for one that shows it.
 */
public final class ExpectedToFail {
    private ExpectedToFail() {}

    /** Assertions that will pass once the bug is fixed. */
    public interface Promise {
        void check() throws Exception;
    }

    public static void because(String bug, Promise promise) {
        try {
            promise.check();
        } catch (AssertionError expected) {
            return;
        } catch (Exception unexpected) {
            fail("The test of a known issue broke in another way than expected: " + bug, unexpected);
        }
        fail("A known issue no longer shows. Unmark its test, and take it off that page: " + bug);
    }
}
