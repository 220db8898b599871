package io.varve.storage.azure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.storage.ObjectStore;
import io.varve.storage.PartitionedObjectStore;
import java.net.URI;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.SetSystemProperty;

class AzureLocationTest {
    @ParameterizedTest
    @CsvSource({
        "azure://acme/data,'',https://acme.blob.core.windows.net,true,true",
        "azure://acme/data/a/b/,a/b/,https://acme.blob.core.windows.net,true,true",
        "azure://acme/data/a?endpoint=http://127.0.0.1:1/acme,a/,http://127.0.0.1:1/acme,false,false",
        "azure://acme/data?endpoint=https://host&managed=true,'',https://host,true,false",
        "azure://acme/data?endpoint=https://host&managed=false,'',https://host,false,false",
        "azure://acme/data/?endpoint=https://host&credentials=chain,'',https://host,false,true"
    })
    void parsesAUri(
            URI uri, String expectedPrefix, String expectedEndpoint, boolean isManaged, boolean allowsIdentity) {
        assertThat(AzureLocation.parseUri(uri))
                .isEqualTo(
                        new AzureLocation("acme", "data", expectedPrefix, expectedEndpoint, isManaged, allowsIdentity));
    }

    @ParameterizedTest
    @CsvSource({"'',true", "&managed=true,false"})
    @SetSystemProperty(key = "AZURE_STORAGE_KEY", value = "a2V5")
    void checksTheServerUnlessTheEndpointIsManaged(String parameter, boolean expectsCheck) {
        try (ObjectStore store = new AzureObjectStoreProvider()
                .open(URI.create("azure://acme/data?endpoint=http://127.0.0.1:1/acme" + parameter))) {
            assertThat(store instanceof PartitionedObjectStore).isEqualTo(expectsCheck);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "azure://acme,azure://account/container",
        "azure://acme:password@host/data,no credentials",
        "azure://acme/data?sig=password,'sig'",
        "azure://acme/data?endpoint=https://host/?sig=password,http[s]://host",
        "azure://acme/data?managed=true,needs the parameter",
        "azure://acme/data?endpoint=https://host&managed=yes,must be one of",
        "azure://acme/data/a/../b,a/../b",
        "azure://acme/data?endpoint=https://gateway.test/acme,https://gateway.test:443/acme",
        "azure://acme/data?endpoint=https://acme-secondary.blob.core.windows.net,secondary region"
    })
    void refusesAnInvalidUri(URI uri, String expectedMessage) {
        assertThatThrownBy(() -> AzureLocation.parseUri(uri))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(expectedMessage)
                .hasMessageNotContaining("password");
    }
}
