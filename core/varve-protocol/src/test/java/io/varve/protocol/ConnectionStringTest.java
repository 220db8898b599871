package io.varve.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConnectionStringTest {
    private static final String CLUSTER_ID = "0123456789abcdef";

    @Test
    void parsesBothForms() {
        String text = "varve://" + CLUSTER_ID + "@a:1,[::1]:2";

        assertThat(ConnectionString.parse(text))
                .isEqualTo(new ConnectionString(CLUSTER_ID, List.of("a:1", "[::1]:2")))
                .hasToString(text);
        assertThat(ConnectionString.parse(" a:1, b:2,a:1")).hasToString("a:1,b:2");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "varve://a:1",
                "varve://@a:1",
                "varve://0123@a:1",
                "varve://0123456789abcdef@",
                "0123456789abcdef@a:1",
                "a:1,varve://0123456789abcdef@b:2"
            })
    void refusesTextThatWouldLoseItsClusterId(String text) {
        assertThatIllegalArgumentException().isThrownBy(() -> ConnectionString.parse(text));
    }

    @Test
    void refusesASecondClusterId() {
        ConnectionString named = ConnectionString.parse("a:1").withClusterId(CLUSTER_ID);

        assertThat(named.withClusterId("").withClusterId(CLUSTER_ID)).isEqualTo(named);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> named.withClusterId("fedcba9876543210"))
                .withMessageContainingAll(CLUSTER_ID, "fedcba9876543210");
    }

    @Test
    void requestIdKeepsItsClusterAndEqualsItsBareUuid() {
        RequestId bare = RequestId.generate();
        String text = bare + "@" + CLUSTER_ID;

        assertThat(RequestId.parse(text.toUpperCase(Locale.ROOT)))
                .hasToString(text)
                .isEqualTo(bare)
                .hasSameHashCodeAs(bare);
        for (String suffix : List.of("@", "@0123", "/" + CLUSTER_ID, "@0123456789abcdeg")) {
            assertThatIllegalArgumentException().isThrownBy(() -> RequestId.parse(bare + suffix));
        }
    }
}
