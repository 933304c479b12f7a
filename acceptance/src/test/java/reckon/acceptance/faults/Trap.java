package reckon.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.jdi.Bootstrap;
import com.sun.jdi.Method;
import com.sun.jdi.ReferenceType;
import com.sun.jdi.VMDisconnectedException;
import com.sun.jdi.VirtualMachine;
import com.sun.jdi.connect.AttachingConnector;
import com.sun.jdi.connect.Connector;
import com.sun.jdi.connect.IllegalConnectorArgumentsException;
import com.sun.jdi.event.BreakpointEvent;
import com.sun.jdi.event.ClassPrepareEvent;
import com.sun.jdi.event.EventSet;
import com.sun.jdi.request.ClassPrepareRequest;
import com.sun.jdi.request.EventRequest;
import com.sun.jdi.request.EventRequestManager;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import reckon.net.Address;

/**
 * A debugger's breakpoint in every awake worker. A thread that reaches it goes on only when the test lets it, so no run can
 * slip past. The worker's other threads are left alone. For one thread.
 */
final class Trap implements AutoCloseable {
    enum Place {
        /** An attempt has done its work, and has not told the leader. */
        BEFORE_THE_REPORT("reckon.task.Computed", "<init>"),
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
    private final Map<Node, VirtualMachine> machines = new LinkedHashMap<>();

    Trap(List<Node> workers, Place place) {
        this.place = place;
        for (Node worker : workers.stream().filter(Node::isAwake).toList()) {
            // It listens again a moment after the last debugger has left.
            Wait.until(worker + " takes a debugger", () -> attach(worker));
        }
        for (VirtualMachine machine : machines.values()) {
            ClassPrepareRequest loading = machine.eventRequestManager().createClassPrepareRequest();
            loading.addClassFilter(place.type);
            enable(loading);
            machine.classesByName(place.type).forEach(this::arm);
        }
    }

    /** Lets threads pass until one is wanted, and returns its worker. That thread stays until the trap is closed. */
    Node await(Predicate<Node> wanted, BooleanSupplier isTooLate) {
        Node[] held = new Node[1];
        Wait.until("a worker is at " + place, () -> {
            assertThat(isTooLate.getAsBoolean())
                    .as("the run has ended, and never was at %s at the chosen moment", place)
                    .isFalse();
            held[0] = machines.keySet().stream()
                    .filter(worker -> holds(worker, wanted))
                    .findFirst()
                    .orElse(null);
            return held[0] != null;
        });
        return held[0];
    }

    /** A paused worker lets its threads go once it is woken. */
    @Override
    public void close() {
        machines.values().forEach(machine -> Thread.ofPlatform().daemon().start(() -> leave(machine)));
    }

    /** The breakpoints go first, so that no thread reaches one while the debugger leaves. */
    private static void leave(VirtualMachine machine) {
        try {
            EventRequestManager requests = machine.eventRequestManager();
            requests.deleteEventRequests(requests.classPrepareRequests());
            requests.deleteAllBreakpoints();
            machine.dispose();
        } catch (VMDisconnectedException killed) {
            // Then there is nothing left to let go.
        }
    }

    private boolean holds(Node worker, Predicate<Node> wanted) {
        EventSet events;
        try {
            events = Objects.requireNonNull(machines.get(worker)).eventQueue().remove(1);
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
        if (events == null) {
            return false;
        }
        for (com.sun.jdi.event.Event event : events) {
            if (event instanceof ClassPrepareEvent loaded) {
                arm(loaded.referenceType());
            } else if (event instanceof BreakpointEvent && wanted.test(worker)) {
                return true;
            }
        }
        events.resume();
        return false;
    }

    private void arm(ReferenceType type) {
        Method method = type.methodsByName(place.method).getFirst();
        enable(type.virtualMachine().eventRequestManager().createBreakpointRequest(method.location()));
    }

    private static void enable(EventRequest request) {
        request.setSuspendPolicy(EventRequest.SUSPEND_EVENT_THREAD);
        request.enable();
    }

    private boolean attach(Node worker) {
        AttachingConnector connector = Bootstrap.virtualMachineManager().attachingConnectors().stream()
                .filter(each -> each.name().equals("com.sun.jdi.SocketAttach"))
                .findFirst()
                .orElseThrow();
        Map<String, Connector.Argument> arguments = connector.defaultArguments();
        Address address = worker.debugAddress();
        Objects.requireNonNull(arguments.get("hostname")).setValue(address.host());
        Objects.requireNonNull(arguments.get("port")).setValue(Integer.toString(address.port()));
        try {
            machines.put(worker, connector.attach(arguments));
            return true;
        } catch (IOException notYet) {
            return false;
        } catch (IllegalConnectorArgumentsException e) {
            throw new IllegalStateException(e);
        }
    }
}
