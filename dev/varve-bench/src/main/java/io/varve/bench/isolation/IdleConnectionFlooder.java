package io.varve.bench.isolation;

import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import io.varve.bench.load.RunClock;
import io.varve.bench.load.Window;
import io.varve.bench.report.Report;
import io.varve.bench.run.Deployment;
import io.varve.client.VarveClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;

/** Holds HTTP connections to one node, and sends nothing. */
final class IdleConnectionFlooder implements Flooder {
    private final int connectionCount;
    private final Window window;
    private List<String> addresses = List.of();

    IdleConnectionFlooder(int connectionCount, Window window) {
        this.connectionCount = connectionCount;
        this.window = window;
    }

    @Override
    public long getStoredBytes() {
        return 0;
    }

    @Override
    public void prepareFlood(Deployment deployment, Path filePrefix) {
        addresses = HealthProbe.listHttpAddresses(deployment);
    }

    @Override
    public Report runFlood() throws IOException {
        RunClock clock = new RunClock(Instant.now());
        HostAndPort address = HostAndPort.fromString(addresses.get(0));
        try (Closer sockets = Closer.create()) {
            for (int index = 0; index < connectionCount; index++) {
                sockets.register(new Socket(address.getHost(), address.getPort()));
            }
            clock.waitUntil(window.endMicros());
        }
        return new Report().put("connection_count", connectionCount);
    }

    @Override
    public Report verifyDatabase(VarveClient reader, PrintWriter progress) {
        return new Report();
    }
}
