package io.varve.trino;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CatalogConfigTest {
    @ParameterizedTest
    @CsvSource({
        "varve.endpoint, host:7400, unknown property 'varve.endpoint'",
        "varve.ca-file, absent.crt, not a readable file",
        "varve.hold-token-file, absent.token, not a readable file"
    })
    void invalidPropertyIsRefused(String name, String value, String message) {
        assertThatIllegalArgumentException()
                .isThrownBy(
                        () -> CatalogConfig.parseProperties(Map.of("varve.endpoints", "127.0.0.1:7400", name, value)))
                .withMessageContainingAll(name, message);
    }

    @Test
    void endpointsAreRequired() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> CatalogConfig.parseProperties(Map.of()))
                .withMessageContaining("varve.endpoints");
    }
}
