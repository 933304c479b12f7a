package reckon.acceptance.faults;

import com.sun.jdi.Bootstrap;
import com.sun.jdi.VMDisconnectedException;
import com.sun.jdi.VirtualMachine;
import com.sun.jdi.connect.AttachingConnector;
import com.sun.jdi.connect.Connector;
import com.sun.jdi.connect.IllegalConnectorArgumentsException;
import com.sun.jdi.event.EventSet;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import reckon.net.Address;

/**
 * A debugger that stays with a process until that ends. One that leaves just as a thread reaches a breakpoint can leave
 * the thread suspended for good, even if it has removed the breakpoint first.
 */
final class Debugger {
    final VirtualMachine machine;
    private final Thread listener = Thread.ofPlatform().daemon().unstarted(this::listen);
    private volatile Predicate<EventSet> taker = _ -> false;

    private Debugger(VirtualMachine machine) {
        this.machine = machine;
    }

    /** Empty if the process does not listen yet. */
    static Optional<Debugger> attach(Address address) {
        AttachingConnector connector = Bootstrap.virtualMachineManager().attachingConnectors().stream()
                .filter(each -> each.name().equals("com.sun.jdi.SocketAttach"))
                .findFirst()
                .orElseThrow();
        Map<String, Connector.Argument> arguments = connector.defaultArguments();
        Objects.requireNonNull(arguments.get("hostname")).setValue(address.host());
        Objects.requireNonNull(arguments.get("port")).setValue(Integer.toString(address.port()));
        try {
            Debugger debugger = new Debugger(connector.attach(arguments));
            debugger.listener.start();
            return Optional.of(debugger);
        } catch (IOException notYet) {
            return Optional.empty();
        } catch (IllegalConnectorArgumentsException e) {
            throw new IllegalStateException(e);
        }
    }

    /** The taker must resume the events that it takes. The threads of all others go on at once. */
    void offerEventsTo(Predicate<EventSet> next) {
        taker = next;
    }

    boolean isAttached() {
        return listener.isAlive();
    }

    private void listen() {
        try {
            while (true) {
                EventSet events = machine.eventQueue().remove();
                if (!taker.test(events)) {
                    events.resume();
                }
            }
        } catch (VMDisconnectedException | InterruptedException ended) {
            // Then there is nothing left to let go.
        }
    }
}
