package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.jdi.Method;
import com.sun.jdi.ReferenceType;
import com.sun.jdi.VMDisconnectedException;
import com.sun.jdi.event.ClassPrepareEvent;
import com.sun.jdi.event.EventSet;
import com.sun.jdi.request.ClassPrepareRequest;
import com.sun.jdi.request.EventRequest;
import com.sun.jdi.request.EventRequestManager;
import java.util.List;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * A debugger's breakpoint in every awake worker. A thread that reaches it goes on only when the test lets it, so no run can
 * slip past. The worker's other threads are left alone. For one thread.
 */
final class Trap implements AutoCloseable {
    enum Place {
        /** An attempt has done its work, and has not told the leader. */
        BEFORE_THE_REPORT("reckon.task.Computed", "<init>"),
        /** A worker is asked to read the footers of some files. */
        BEFORE_A_SURVEY("reckon.site.SiteService", "survey"),
        /** A worker is asked for some rows, from which the planner estimates. */
        BEFORE_A_SAMPLE("reckon.input.site.LocalSite", "sampleOnWorker"),
        /** An output file is open, and lacks its footer. */
        BEFORE_THE_FOOTER("reckon.output.ParquetWriter", "finish");

        private final String type;
        private final String method;

        Place(String type, String method) {
            this.type = type;
            this.method = method;
        }
    }

    private final Place place;
    private final List<InWorker> parts;

    Trap(List<Node> workers, Place place) {
        this.place = place;
        parts = workers.stream().filter(Node::isAwake).map(InWorker::new).toList();
        parts.forEach(InWorker::set);
    }

    /** Lets threads pass until one is wanted, and returns its worker. That thread stays until the trap is closed. */
    Node await(Predicate<Node> wanted, BooleanSupplier isTooLate) {
        Node[] held = new Node[1];
        Wait.until("a worker is at " + place, () -> {
            assertThat(isTooLate.getAsBoolean())
                    .as("the run has ended, and never was at %s at the chosen moment", place)
                    .isFalse();
            held[0] = parts.stream()
                    .filter(part -> part.holds(wanted))
                    .map(part -> part.worker)
                    .findFirst()
                    .orElse(null);
            return held[0] != null;
        });
        return held[0];
    }

    /** A paused worker lets its threads go once it is woken. */
    @Override
    public void close() {
        parts.forEach(part -> Thread.ofPlatform().daemon().start(part::release));
    }

    private final class InWorker {
        private final Node worker;
        private final Debugger debugger;
        private final EventRequestManager manager;
        private final List<EventRequest> requests = new CopyOnWriteArrayList<>();
        private final BlockingDeque<EventSet> suspended = new LinkedBlockingDeque<>();
        private boolean released;

        InWorker(Node worker) {
            this.worker = worker;
            debugger = worker.debugger();
            manager = debugger.machine.eventRequestManager();
        }

        void set() {
            debugger.offerEventsTo(this::takes);
            ClassPrepareRequest loading = manager.createClassPrepareRequest();
            loading.addClassFilter(place.type);
            enable(loading);
            debugger.machine.classesByName(place.type).forEach(this::arm);
        }

        boolean holds(Predicate<Node> wanted) {
            assertThat(debugger.isAttached()).as("%s still runs", worker).isTrue();
            EventSet events;
            try {
                events = suspended.poll(1, TimeUnit.MILLISECONDS);
            } catch (InterruptedException e) {
                throw new IllegalStateException(e);
            }
            if (events == null) {
                return false;
            }
            suspended.addFirst(events);
            for (com.sun.jdi.event.Event event : events) {
                if (event instanceof ClassPrepareEvent loaded && requests.contains(event.request())) {
                    arm(loaded.referenceType());
                } else if (requests.contains(event.request()) && wanted.test(worker)) {
                    return true;
                }
            }
            suspended.removeFirst().resume();
            return false;
        }

        void release() {
            synchronized (this) {
                released = true;
            }
            try {
                manager.deleteEventRequests(requests);
                suspended.forEach(EventSet::resume);
            } catch (VMDisconnectedException killed) {
                // Then there is nothing left to let go.
            }
        }

        private synchronized boolean takes(EventSet events) {
            return !released
                    && events.stream().anyMatch(event -> requests.contains(event.request()))
                    && suspended.add(events);
        }

        private void arm(ReferenceType type) {
            Method method = type.methodsByName(place.method).getFirst();
            enable(manager.createBreakpointRequest(method.location()));
        }

        private void enable(EventRequest request) {
            requests.add(request);
            request.setSuspendPolicy(EventRequest.SUSPEND_EVENT_THREAD);
            request.enable();
        }
    }
}
