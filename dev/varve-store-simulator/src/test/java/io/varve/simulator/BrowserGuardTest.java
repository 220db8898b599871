package io.varve.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BrowserGuardTest {
    @ParameterizedTest
    @CsvSource({"localhost:1, Accept: */*, 200", "rebound.invalid, Accept: */*, 403", "127.0.0.1:1, Origin: null, 403"})
    void foreignPageIsRefused(String host, String header, int expectedStatus) throws Exception {
        try (StoreSimulator simulator = StoreSimulator.start(new SimulatorConfig().profile(LatencyProfile.NONE));
                Socket socket = new Socket(
                        InetAddress.getLoopbackAddress(),
                        simulator.getEndpoint().getPort())) {
            String request = "GET /bucket?list-type=2 HTTP/1.1\r\nHost: %s\r\n%s\r\nConnection: close\r\n\r\n"
                    .formatted(host, header);
            socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));

            assertThat(new String(socket.getInputStream().readNBytes(12), StandardCharsets.UTF_8))
                    .isEqualTo("HTTP/1.1 " + expectedStatus);
        }
    }
}
