package reckon.local;

import java.io.IOException;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import reckon.coordinator.CoordinatorConfig;
import reckon.coordinator.CoordinatorNode;
import reckon.input.site.InputRoots;
import reckon.net.Address;
import reckon.net.Credentials;

/** The membership of a local cluster's coordinators. */
record LocalCoordinators(List<NodeProcess> nodes, Layout layout) {
    void initialize(Credentials credentials) throws IOException {
        for (NodeProcess node : nodes) {
            CoordinatorNode.initialize(
                    new CoordinatorConfig(node.id(), node.folder(), members(), credentials, InputRoots.anywhere()));
        }
    }

    /** As the option --members takes them. */
    String asOption() {
        return members().entrySet().stream()
                .map(member -> member.getKey() + "=" + member.getValue())
                .collect(Collectors.joining(","));
    }

    private SortedMap<String, Address> members() {
        SortedMap<String, Address> members = new TreeMap<>();
        for (int i = 0; i < nodes.size(); i++) {
            members.put(nodes.get(i).id(), Address.parse(layout.coordinators().get(i)));
        }
        return members;
    }
}
