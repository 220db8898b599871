package io.varve.server.security;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.grpc.util.AdvancedTlsX509KeyManager;
import io.grpc.util.CertificateUtils;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;

/** Loads a node's certificate chain and private key. */
final class CertificateChains {
    private CertificateChains() {}

    /** Makes {@code keyManager} use the pair for new connections, or throws {@link IllegalArgumentException}. */
    static AdvancedTlsX509KeyManager installChain(
            AdvancedTlsX509KeyManager keyManager, ByteString chainPem, ByteString keyPem) {
        checkArgument(
                keyPem.toStringUtf8().contains("BEGIN PRIVATE KEY"),
                "The key is not unencrypted PKCS #8 PEM; convert it with: openssl pkcs8 -topk8 -nocrypt");
        try {
            X509Certificate[] chain = CertificateUtils.getX509Certificates(chainPem.newInput());
            checkArgument(chain.length > 0, "The certificate file has no certificate");
            chain[0].checkValidity();
            PrivateKey key = CertificateUtils.getPrivateKey(keyPem.newInput());
            // During a rotation, one file is replaced before the other.
            checkArgument(matchesKey(chain[0], key), "The key does not belong to the first certificate");
            keyManager.updateIdentityCredentials(chain, key);
            return keyManager;
        } catch (GeneralSecurityException | IOException e) {
            throw new IllegalArgumentException(e.getClass().getSimpleName() + ": " + e.getMessage(), e);
        }
    }

    private static boolean matchesKey(X509Certificate certificate, PrivateKey key) throws GeneralSecurityException {
        Signature signature =
                Signature.getInstance(key.getAlgorithm().equals("EC") ? "SHA256withECDSA" : "SHA256withRSA");
        signature.initSign(key);
        byte[] signed = signature.sign();
        signature.initVerify(certificate.getPublicKey());
        return signature.verify(signed);
    }
}
