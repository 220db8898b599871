package io.varve.protocol.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.protocol.security.Credentials;
import io.varve.protocol.security.FileReloader;
import io.varve.protocol.security.Token;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Opens no connection. */
class ChannelSecurityTest {
    private final Token token = Token.generate();
    private final Credentials credentials = Credentials.NONE.withToken(token);

    @ParameterizedTest
    @CsvSource({
        "127.0.0.1, false",
        "::1, false",
        "localhost, false",
        "192.0.2.1, true",
        "127.0.0.1.invalid, true",
        "localhost.invalid, true"
    })
    void tokenImpliesTlsExceptOnLoopback(String host, boolean expectsTls) {
        try (FileReloader<ChannelSecurity> security = ChannelSecurity.loadCredentials(credentials)) {
            assertThat(security.getValue().usesTls(host)).isEqualTo(expectsTls);
        }
    }

    @Test
    void secretStaysOutOfTextAndErrors() {
        assertThat(credentials.toString()).doesNotContain(token.getSecret());
        assertThatThrownBy(() -> Token.parse(token.getSecret() + "0")).hasMessageNotContaining(token.getSecret());
    }
}
