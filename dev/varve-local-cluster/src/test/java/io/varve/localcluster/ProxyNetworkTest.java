package io.varve.localcluster;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProxyNetworkTest {
    private static final String ACCEPTED = "HTTP/1.1 200 OK\r\n\r\n";

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cutHoldsOneDirectionUntilHealed(boolean resetConnections) throws IOException {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        try (ProxyNetwork network = new ProxyNetwork();
                ServerSocket listener = new ServerSocket(0, 0, loopback);
                Socket worker = new Socket(
                        loopback,
                        Integer.parseInt(network.startProxy("worker").get(1).replace("-Dhttps.proxyPort=", "")))) {
            network.addNode("node", listener.getLocalPort());
            worker.getOutputStream()
                    .write(("CONNECT 127.0.0.1:" + listener.getLocalPort() + " HTTP/1.1\r\n\r\n").getBytes(US_ASCII));
            assertThat(worker.getInputStream().readNBytes(ACCEPTED.length()))
                    .asString(US_ASCII)
                    .isEqualTo(ACCEPTED);
            try (Socket node = listener.accept()) {
                network.cutLinks(List.of(new ProxyNetwork.Link("worker", "node")));
                worker.getOutputStream().write(1);
                node.getOutputStream().write(2);

                assertThat(worker.getInputStream().read()).isEqualTo(2);
                node.setSoTimeout(100);
                assertThatThrownBy(node.getInputStream()::read).isInstanceOf(SocketTimeoutException.class);

                network.healLinks(resetConnections);
                node.setSoTimeout(60_000);
                assertThat(node.getInputStream().read()).isEqualTo(resetConnections ? -1 : 1);
            }
        }
    }
}
