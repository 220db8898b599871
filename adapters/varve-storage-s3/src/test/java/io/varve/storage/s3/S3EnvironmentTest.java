package io.varve.storage.s3;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.varve.storage.ByteRange;
import io.varve.storage.ObjectStore;
import io.varve.storage.ObjectStores;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Credentials and trust stores are process-wide, so each case reads one key in a child JVM. */
class S3EnvironmentTest {
    private static final Map<String, String> KEYS =
            Map.of("AWS_ACCESS_KEY_ID", "environment-key", "AWS_SECRET_ACCESS_KEY", "secret");

    @TempDir
    Path home;

    @AutoClose
    private final ScriptedServer server;

    S3EnvironmentTest() throws IOException {
        server = new ScriptedServer(HttpServer.create());
    }

    static final class KeyReader {
        public static void main(String[] arguments) {
            try (ObjectStore store = ObjectStores.open(URI.create(arguments[0]))) {
                System.out.println(store.get("key", ByteRange.all()).join());
            }
        }
    }

    @Test
    void prefersEnvironmentKeysToProfileKeys() throws Exception {
        Files.writeString(
                home.resolve("config"), "[default]\naws_access_key_id=profile-key\naws_secret_access_key=secret\n");
        assertThat(readKey(server.getStoreUri("http://127.0.0.1"), KEYS)).contains("Optional.empty");
        assertThat(readKey(server.getStoreUri("http://127.0.0.1"), Map.of())).contains("Optional.empty");
        assertThat(server.requests.get(0).authorization()).contains("Credential=environment-key/");
        assertThat(server.requests.get(2).authorization()).contains("Credential=profile-key/");
    }

    @Test
    void failsWithoutStaticKeysAndQueriesNoMetadataService() throws Exception {
        Files.writeString(home.resolve("config"), "[default]\nregion=us-east-1\n");
        assertThat(readKey(server.getStoreUri("http://127.0.0.1"), Map.of()))
                .contains("No credentials for the S3 endpoint");
        assertThat(server.requests).isEmpty();
    }

    @Test
    @Tag("slow")
    void usesRoleCredentialsWithAnEndpointOnRequest() throws Exception {
        try (ScriptedServer credentialService = new ScriptedServer(HttpServer.create())) {
            credentialService.setResponse(200, """
                    {"AccessKeyId": "role-key", "SecretAccessKey": "secret", "Token": "role-token", "Expiration": "%s"}
                    """.formatted(Instant.now().plusSeconds(3600)), Map.of());
            Map<String, String> environment =
                    Map.of("AWS_CONTAINER_CREDENTIALS_FULL_URI", "http://127.0.0.1:" + credentialService.getPort());
            assertThat(readKey(URI.create(server.getStoreUri("http://127.0.0.1") + "&credentials=chain"), environment))
                    .contains("Optional.empty");
        }
        assertThat(server.requests.get(0).authorization()).contains("Credential=role-key/");
        assertThat(server.requests.get(0).headers().getFirst("x-amz-security-token"))
                .isEqualTo("role-token");
    }

    @Test
    @Tag("slow")
    void tunnelsHttpsThroughTheProxyUnlessTheHostIsExcluded() throws Exception {
        try (ScriptedServer tlsServer = startTlsServer();
                TunnelProxy proxy = new TunnelProxy(tlsServer.getPort())) {
            URI uri = tlsServer.getStoreUri("https://127.0.0.1");
            Map<String, String> environment = new HashMap<>(KEYS);
            environment.put("HTTPS_PROXY", "http://user:password@127.0.0.1:" + proxy.getPort());
            environment.put("NO_PROXY", ".internal, 127.0.0.1");
            assertThat(readKey(uri, environment, getTrustOptions())).contains("Optional.empty");
            assertThat(proxy.requestLines).isEmpty();

            environment.put("NO_PROXY", ".internal,*.example,10.0.0.0/8");
            assertThat(readKey(uri, environment, getTrustOptions())).contains("Optional.empty");
            assertThat(proxy.requestLines)
                    .contains(
                            "CONNECT 127.0.0.1:" + tlsServer.getPort() + " HTTP/1.1",
                            "proxy-authorization: Basic dXNlcjpwYXNzd29yZA==");
        }
    }

    @Test
    void verifiesTheCertificateAndTheHostName() throws Exception {
        try (ScriptedServer tlsServer = startTlsServer()) {
            assertThat(readKey(tlsServer.getStoreUri("https://127.0.0.1"), KEYS, getTrustOptions()))
                    .contains("Optional.empty");
            assertThat(readKey(tlsServer.getStoreUri("https://localhost"), KEYS, getTrustOptions()))
                    .contains("SSLHandshakeException");
            assertThat(readKey(tlsServer.getStoreUri("https://127.0.0.1"), KEYS))
                    .contains("SSLHandshakeException");
            assertThat(tlsServer.requests)
                    .as("the partition marker and the key")
                    .hasSize(2);
        }
    }

    @Tag("slow")
    @ParameterizedTest
    @CsvSource({"Ed25519,255", "EC,521"})
    void acceptsTheKeyTypesOfTheJdk(String algorithm, int keySize) throws Exception {
        try (ScriptedServer tlsServer = startTlsServer(algorithm, keySize)) {
            assertThat(readKey(tlsServer.getStoreUri("https://127.0.0.1"), KEYS, getTrustOptions()))
                    .contains("Optional.empty");
        }
    }

    private ScriptedServer startTlsServer() throws Exception {
        return startTlsServer("EC", 256);
    }

    private ScriptedServer startTlsServer(String algorithm, int keySize) throws Exception {
        Path keyStore = home.resolve("server.p12");
        runTool(
                "keytool",
                List.of(
                        "-genkeypair",
                        "-keyalg",
                        algorithm,
                        "-keysize",
                        Integer.toString(keySize),
                        "-dname",
                        "CN=test",
                        "-ext",
                        "san=ip:127.0.0.1",
                        "-storepass",
                        "password",
                        "-keystore",
                        keyStore.toString()),
                Map.of());
        KeyManagerFactory keyManagers = KeyManagerFactory.getInstance("PKIX");
        keyManagers.init(KeyStore.getInstance(keyStore.toFile(), "password".toCharArray()), "password".toCharArray());
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(keyManagers.getKeyManagers(), null, null);
        HttpsServer https = HttpsServer.create();
        https.setHttpsConfigurator(new HttpsConfigurator(context));
        return new ScriptedServer(https);
    }

    private String[] getTrustOptions() {
        return new String[] {
            "-Djavax.net.ssl.trustStore=" + home.resolve("server.p12"), "-Djavax.net.ssl.trustStorePassword=password"
        };
    }

    private String readKey(URI uri, Map<String, String> environment, String... jvmOptions) throws Exception {
        List<String> arguments = new ArrayList<>(List.of(jvmOptions));
        arguments.addAll(List.of(
                "-Duser.home=" + home,
                "-cp",
                System.getProperty("java.class.path"),
                KeyReader.class.getName(),
                uri.toString()));
        return runTool("java", arguments, environment);
    }

    private String runTool(String name, List<String> arguments, Map<String, String> environment) throws Exception {
        ProcessBuilder builder = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", name).toString())
                .redirectErrorStream(true);
        builder.command().addAll(arguments);
        builder.environment().keySet().retainAll(Set.of("JDK_JAVA_OPTIONS"));
        builder.environment().putAll(environment);
        builder.environment().put("AWS_CONFIG_FILE", home.resolve("config").toString());
        // A metadata query, which would be a bug, goes to this test's server.
        builder.environment().put("AWS_EC2_METADATA_SERVICE_ENDPOINT", "http://127.0.0.1:" + server.getPort());
        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        process.waitFor();
        return output;
    }
}
