package io.varve.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** A blocking HTTP client that, unlike the JDK's, never re-sends a request after a closed connection. */
final class HttpConnection implements AutoCloseable {
    private final Socket socket;
    private final DataInputStream input;
    private final OutputStream output;

    @SuppressWarnings("ArrayRecordComponent")
    record Reply(int status, Map<String, String> headers, byte[] body) {
        String getText() {
            return new String(body, UTF_8);
        }

        List<String> getElements(String name) {
            return Pattern.compile("<" + name + ">(.*?)</" + name + ">")
                    .matcher(getText())
                    .results()
                    .map(match -> match.group(1))
                    .toList();
        }
    }

    HttpConnection(URI endpoint) throws IOException {
        socket = new Socket(InetAddress.getAllByName(endpoint.getHost())[0], endpoint.getPort());
        socket.setTcpNoDelay(true);
        socket.setSoTimeout(60_000);
        input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
        output = new BufferedOutputStream(socket.getOutputStream());
    }

    Reply sendRequest(String method, String path, byte[] body, String... headers) throws IOException {
        writeHead(method, path, body.length, headers);
        writeBody(body);
        return readReply(!method.equals("HEAD"));
    }

    void writeHead(String method, String path, long contentLength, String... headers) throws IOException {
        StringBuilder head =
                new StringBuilder(method + " " + path + " HTTP/1.1\r\nContent-Length: " + contentLength + "\r\n");
        for (String header : headers) {
            head.append(header).append("\r\n");
        }
        output.write(head.append("\r\n").toString().getBytes(UTF_8));
    }

    void writeBody(byte[] bytes) throws IOException {
        output.write(bytes);
        output.flush();
    }

    Reply readReply(boolean hasBody) throws IOException {
        int status = Integer.parseInt(readLine().substring(9, 12));
        Map<String, String> headers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        for (String line = readLine(); !line.isEmpty(); line = readLine()) {
            String[] fields = line.split(": ", 2);
            headers.put(fields[0], fields[1]);
        }
        byte[] body = new byte[hasBody ? Integer.parseInt(headers.getOrDefault("Content-Length", "0")) : 0];
        input.readFully(body);
        return new Reply(status, headers, body);
    }

    private String readLine() throws IOException {
        StringBuilder line = new StringBuilder();
        for (int value = input.readUnsignedByte(); value != '\n'; value = input.readUnsignedByte()) {
            line.append((char) value);
        }
        return line.toString().strip();
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
