package io.varve.localcluster;

import static com.google.common.base.Preconditions.checkState;

import io.varve.protocol.security.Credentials;
import io.varve.protocol.security.Token;
import io.varve.server.security.Grant;
import io.varve.server.security.GrantsFile;
import io.varve.server.security.Permission;
import io.varve.server.security.SecretFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/** A directory with a self-signed certificate for 127.0.0.1, a node token, an admin token and their grants. */
public record LocalSecrets(Path directory) {
    private static final String ALIAS = "node";
    /** Protects nothing: keytool requires one, and the key store exists only briefly, in a private directory. */
    private static final String KEY_STORE_PASSWORD = "temporary";

    private static final int PEM_LINE_LENGTH = 64;

    /** Generates the files, unless {@code directory} exists. */
    public static LocalSecrets openOrCreate(Path directory) {
        try {
            if (!Files.exists(directory)) {
                LocalSecrets staged = new LocalSecrets(Files.createTempDirectory(directory.getParent(), "secrets"));
                staged.generateCertificate();
                staged.generateToken(staged.getNodeTokenFile(), Permission.NODE);
                staged.generateToken(staged.getAdminTokenFile(), Permission.ADMIN);
                Files.move(staged.directory, directory);
            }
            return new LocalSecrets(directory);
        } catch (IOException | GeneralSecurityException e) {
            throw new IllegalStateException("Cannot generate the secrets in " + directory + ": " + e, e);
        }
    }

    public Path getCertificateFile() {
        return directory.resolve("node.crt");
    }

    public Path getKeyFile() {
        return directory.resolve("node.key");
    }

    public Path getCaFile() {
        return directory.resolve("ca.crt");
    }

    public Path getGrantsFile() {
        return directory.resolve("grants.json");
    }

    public Path getNodeTokenFile() {
        return directory.resolve("node.token");
    }

    public Path getAdminTokenFile() {
        return directory.resolve("admin.token");
    }

    public Credentials getAdminCredentials() {
        return Credentials.NONE.withCaFile(getCaFile()).withTokenFile(getAdminTokenFile());
    }

    public List<String> getNodeArguments() {
        return List.of(
                "--tls-cert=" + getCertificateFile(),
                "--tls-key=" + getKeyFile(),
                "--tls-ca=" + getCaFile(),
                "--grants-file=" + getGrantsFile(),
                "--node-token-file=" + getNodeTokenFile());
    }

    private void generateToken(Path file, Permission permission) throws IOException {
        Token token = Token.generate();
        SecretFiles.writeSecret(file, token.getSecret());
        GrantsFile.addGrant(getGrantsFile(), token, Grant.forAllDatabases(permission.toString(), permission));
    }

    // The JDK has no API that signs a certificate.
    private void generateCertificate() throws IOException, GeneralSecurityException {
        Path keyStoreFile = directory.resolve("node.p12");
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
        command.addAll(List.of("-genkeypair", "-alias", ALIAS, "-keyalg", "EC", "-groupname", "secp256r1"));
        command.addAll(List.of("-dname", "CN=" + directory.getFileName(), "-ext", "SAN=ip:" + Ports.HOST));
        command.addAll(List.of("-validity", "3650", "-storepass", KEY_STORE_PASSWORD));
        command.addAll(List.of("-keystore", keyStoreFile.toString()));
        Process keytool = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(keytool.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        checkState(keytool.onExit().join().exitValue() == 0, "keytool failed: %s", output);
        char[] password = KEY_STORE_PASSWORD.toCharArray();
        KeyStore keyStore = KeyStore.getInstance(keyStoreFile.toFile(), password);
        Files.delete(keyStoreFile);
        SecretFiles.writeSecret(
                getKeyFile(),
                formatPem("PRIVATE KEY", keyStore.getKey(ALIAS, password).getEncoded()));
        Files.writeString(
                getCertificateFile(),
                formatPem("CERTIFICATE", keyStore.getCertificate(ALIAS).getEncoded()) + "\n");
        Files.copy(getCertificateFile(), getCaFile());
    }

    private static String formatPem(String label, byte[] content) {
        String base64 =
                Base64.getMimeEncoder(PEM_LINE_LENGTH, new byte[] {'\n'}).encodeToString(content);
        return "-----BEGIN " + label + "-----\n" + base64 + "\n-----END " + label + "-----";
    }
}
