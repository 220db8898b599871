package io.varve.cluster;

import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.BitSet;

/** Selects and probes loopback ports. */
final class Ports {
    static final String HOST = "127.0.0.1";

    // A port is unbound while its process starts or is down, so the kernel may offer it again.
    private static final BitSet ALLOCATED_PORTS = new BitSet();

    private Ports() {}

    static synchronized int allocateEphemeralPort() {
        int port;
        do {
            port = checkAvailable(0);
        } while (ALLOCATED_PORTS.get(port));
        ALLOCATED_PORTS.set(port);
        return port;
    }

    /** Binds and releases {@code port}, and returns the port that was bound. */
    static int checkAvailable(int port) {
        try (ServerSocket socket = new ServerSocket()) {
            socket.bind(new InetSocketAddress(InetAddresses.forString(HOST), port));
            return socket.getLocalPort();
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot listen on " + formatAddress(port) + ": " + e.getMessage(), e);
        }
    }

    static boolean isListening(int port) {
        try (Socket socket = new Socket()) {
            socket.connect(new InetSocketAddress(InetAddresses.forString(HOST), port), 1000);
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    static String formatAddress(int port) {
        return HOST + ":" + port;
    }
}
